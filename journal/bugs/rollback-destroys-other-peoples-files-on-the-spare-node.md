# A rollback silently destroys files that are not the job's, a colleague's too, on the node where a rank restarts

- Status: fixed
- Test: `tests/bugs/files/temporary/rollback-destroys-other-peoples-files-on-the-spare-node`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault (the spare node has a file with the name of one of the rank's temporary files, as an earlier run or another job of the same program leaves)
- Promise: V15, R13, R14; the old manual's `moving.md` ("No other file is ever replaced"; "another process's file is never taken for the job's")
- Shows: rank 1 has /tmp/work.1 and a file in a project's scratch directory. On an unused home node those names hold the user's earlier result, and a colleague's private file. Rank 1's node is lost. Expected: another node, or a failure with the cause; a `move` there is refused with "already in use". Got: both files are replaced by the rank's, no copy is kept, `run` says nothing, and the status is 0.
- Repeats: 3 of 3 runs; the control (no loss) is right in 3 of 3
- The tester's cause: crates/library/checkpoint/src/temporary/saved/restoring.rs:36 and :51 take whatever has the name of a written file for the job's own in a rollback, on any node, even one where the job has never been. placing.rs:98 then unlinks it, whoever owns it (read).
- The tester's idea for a fix: replace only a file that this node's journal describes, by inode and time of birth, or a version in the rank's ledger. Otherwise fail on this node, so that the rollback tries another.
- Found by: the plain tester (a model)

## The fix

- Cause: As the tester read it: a rollback took whatever had a written file's name for the job's own.
- Fix: A restore replaces only the very file that the rank had, by inode number and time of birth, or the leftover of a move that never ran. Anything else fails the restore on that node, and the rollback tries another. See [the design](../temporary-files.md#whose-file-is-it).
- Cost: One `statx` and one ledger record for each carried file at each stop. A rollback for which every node has such a file ends the job, with the name.
