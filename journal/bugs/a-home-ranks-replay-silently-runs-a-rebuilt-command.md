# A home rank's replay silently runs a rebuilt command

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `rebuilt-command`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault, after the user has rebuilt a tool
- Promise: R1; the old manual's `undo.md` (Inputs)
- Shows: a home rank runs `./tool`, the user rebuilds it, and the rank runs it again. A cloud node is lost. The results are "new new" for "old new", with status 0 and only the usual warning that commands run again. A cloud rank's rollback is stopped by the file's name.
- Repeats: 3 of 3; the control (no loss) is right.
- The tester's cause: (read) `execute` in crates/library/watch/src/decode.rs gives no `Call::Read`, and the kernel opens an ELF program by itself.
- The tester's idea for a fix: note the program, and the links to it, as an input.
- Regression: no. The release is wrong too.
- Found by: the clients tester (a model)

The cause is as read. A command's program, and the links to it, are now noted as an input. The keeper's own start of a rank is not, so the model may still be rebuilt.
That was tried with a move home, two rebuilds and two lost nodes.

Other test: a case of `an_input_that_another_process_has_changed_stops_a_rollback_across_the_change`.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's changes, so a new snapshot follows, and a rollback before that stops with the name. No replay begins.
