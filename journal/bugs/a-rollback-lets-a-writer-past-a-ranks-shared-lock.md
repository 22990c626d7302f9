# A rollback lets a waiting writer past a rank's shared lock, and the rank reads half of each version

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-lets-a-writer-past-a-ranks-shared-lock`
- Rank: 1 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: Locks hold across all nodes, a shared `flock` never lapses, and a job that rolls back ends with the bits of an undisturbed run.
- Shows: A cloud rank takes a shared lock on `forcing.lock` and reads `wind`. An updater waits for the exclusive lock. The rank's node is lost, and the updater rewrites `wind` and `rain`. The restored rank has its lock again and reads `rain`, so it uses Monday's wind with Friday's rain. The status is 0, with no warning.
- Cause: `Server::fence` (crates/state/files/src/home/undoing.rs) drops the locks, and the restored rank takes them anew. Nothing holds them meanwhile or asks whether another process had them. The rule on inputs misses it: `wind` was read before the snapshot, and `rain` not yet (read).
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: the console takes a lock file's shared lock for the rollback. In this script the lock has lapsed by then, so the job is kept: the rollback is refused if another process has the lock, or has changed a file in that directory's tree. A lock file that has bytes, or guards files elsewhere after a lapse, is not covered. See [planned rollbacks](../planned-rollbacks.md).
