# Renaming a scratch directory silently leaves out a parted neighbour's files

- Status: fixed
- Test: `tests/moves/sharing.txt`, "one rank renames a directory in which both have files"
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use, and a move
- Promise: V2, V14; the old manual's `moving.md` ("all ranks there are checked against what they would have found had nobody moved")
- Shows: two ranks of one node write tiles into $TMPDIR/out. One has moved to a cloud. The first renames the directory to day1 and packs it with `tar`. The archive lacks the other's tile, and the status is 0. The other rank still has `out`, and goes on writing there. It is the same whichever rank moved, and if the renamer had no file in it. Without the rename, the job is stopped by name. `chmod` of such a directory also reaches only one copy.
- Repeats: 3 of 3; the control (no move) is right. A differential fuzzer found it.
- The tester's cause: (read) `before_renaming_directory` in crates/state/temporary/src/guard/sharing/directories.rs:148 asks the other nodes to `rmdir` their copies, and drops the outcome. A copy with files in it stays under the old name, and nobody has anything under the new one to tell of.
- The tester's idea for a fix: stop the job by name if a copy is not empty, or rename the copies too.
- Regression: no. The release is wrong too.
- Found by: the clients tester (a model)

## The fix

The tester's cause was right. Before a directory is renamed or exchanged, the keeper asks what the rank's former neighbours have below it. If that is more than copies of the directories that are here, the job stops with the name, and nothing is renamed.

Renaming the copies too was weighed. Records, ledgers, notices and censuses all go by path, and each node would have to change its own while its ranks run.

- Cost: a round trip for each directory below it that has a copy elsewhere.
- Left: `chmod` of such a directory reaches only one copy.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
