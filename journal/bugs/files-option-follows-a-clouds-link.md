# A cloud's link in the place of a `--files` directory gives the next job any directory at home, to read and write

- Status: fixed
- Test: `tests/bugs/security/clouds/files-option-follows-a-clouds-link`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile cloud rank; the user only runs the same job script again, and has no rank at home)
- Promise: S8, S9
- Shows: the script says `--files out`, and `out` is the user's link to a scratch directory. A cloud rank replaces `out` with a link to ~/.ssh, which gets the mark of 2001. Expected: that link opens nothing, in a later job too. Got: the next job's cloud rank reads ~/.ssh/id and appends to ~/.ssh/authorized_keys, with status 0 and no word from `run`.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/tools/cli/src/run/programs.rs:48 `directory` uses `canonicalize`, which follows marked links, and run/mod.rs:151 serves the result. As a named directory it also lifts the rule for dot files (files/src/home/tree.rs:32) (read).
- The tester's idea for a fix: resolve these paths as `links::resolve` does, and refuse one that passes a marked link. The same function takes `--wdir` and `--history`; `--scratch`, `$TMPDIR`, `--hostfile` and the program's own path follow such links too. A detached job's new console resolves them all again, so there one job would be enough (read).
- Found by: the guards tester (a model)

## The fix

The cause was as read. The link is refused as it is made. If it dangled then, `real_path` refuses it for `--files`, `--wdir`, `--history` and the program; `a_link_that_a_cloud_makes_or_moves_opens_nothing_in_any_job` tries that. [The decisions](../links-and-keys.md).
