# Temporary files that are renamed during the first snapshot stop the replay

- Status: fixed
- Test: `tests/bugs/files/temporary/temporary-files-that-are-renamed-during-the-first-snapshot-stop-the-replay`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: Losing a node may cost time. A rank's own temporary files follow it.
- Shows: ranks rename files in directories that they made with `mkdtemp`, while the job takes its first snapshot. After a rollback to that snapshot, on another node, the first listing stops the job: "part of which stayed on a node that it has left". Nothing has stayed. A random workload of file calls met it in 1 of 20 runs.
- The tester's guess at the cause: the names are counted while the ranks run (crates/state/temporary/src/census.rs), and one that is newer than the rank's list passes for a staged file. A move did not show it in 5 runs of one rank.
- The tester's idea for a fix: once the rank is frozen, drop each counted name that its list has since claimed, or that has gone.
- Repeats: 11 of 11 runs at 600e51a8, and 3 of 7 with one rank; the control is right.

## The fix

The tester's guess was right. The census now reads the ranks' lists again after its walk, and drops the names that have gone.
