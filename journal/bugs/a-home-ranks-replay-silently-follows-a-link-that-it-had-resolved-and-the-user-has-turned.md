# A home rank's replay silently follows a link that it had resolved and the user has turned

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `resolved-link`, `entered-link`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R1; the old manual's `undo.md` (Inputs: "each link on the way")
- Shows: a home rank opens `realpath("latest/forcing")`, as `Path.resolve()` and `readlink -f` do, or runs `cd latest && cat forcing` (`HOW=cd`). The feed turns `latest` with `ln -sfn`, and a cloud node is lost. The results are "friday friday" with status 0. A cloud rank that does the `cd` is stopped by name, as it should be.
- Repeats: 3 of 3; the control (no loss) is right.
- The tester's cause: (read) crates/library/watch/src/decode.rs gives `Call::Read` only for an open of a regular file. `readlink`, `chdir` and an open of a directory note no link. The file server notes `ReadLink`.
- The tester's idea for a fix: note the links on the way for those calls too.
- Regression: no. The release is wrong too.
- Found by: the clients tester (a model)

The cause is as read. `readlink`, `chdir` and an open of a directory now note the links on their way, as an open of a file does. Each costs the keeper one more `statx`.
A `stat` or a write through a link notes nothing at home.

Other test: three cases of `an_input_that_another_process_has_changed_stops_a_rollback_across_the_change`.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's changes, so a new snapshot follows, and a rollback before that stops with the name. No replay begins.
