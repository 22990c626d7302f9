# A private temporary file that a statically linked command wrote does not follow its rank

- Status: open
- Test: `tests/bugs/files/temporary/file-that-a-static-command-wrote-stays-behind`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (a static tool, run before the rank's first move or snapshot)
- Promise: V13 (X24 excuses it)
- Shows: expected the file after the move, as when the same command is linked dynamically. Got a move that is done, and then the job killed (137): it used a file "which stayed on a node that it has left".
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: before the first watch only the preloaded library notes files (crates/library/checkpoint/src/temporary/ledger.rs, `note`), and a static program has none (read; the control agrees).
- The tester's idea for a fix: begin the watch at a rank's first command, which would also mend file-of-a-command-with-its-own-environment-stays-behind.
- Found by: the known tester (a model)

## Still open

Not fixed. The job stops with the file's name, so nothing is wrong silently. Beginning the watch at a rank's first command would cure it, but the filter cannot be taken off: every job that runs a command would pay for it, and lose set-user-id commands, also if it never moves.

Watching only such a command was weighed, and not built. The keeper would need a second listener, and a job that never moves would be stopped if the command ran a set-user-id helper, as container tools do.

Two narrower ways were weighed, and not built: taking the files born while the command ran for its own, and taking those that its arguments name. Both guess. A wrong guess sends another process's private file, such as a renewed Kerberos ticket, to a cloud, where today's failure only stops the job with the file's name.

The watch was tried, by running this script with `--elastic`, which watches a rank from its start. The file then followed, in one run.
