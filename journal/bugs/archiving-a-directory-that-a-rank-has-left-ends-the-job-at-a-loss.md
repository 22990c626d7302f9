# Archiving the directory in which a home rank was at the snapshot ends the job at the next loss, with no warning

- Status: fixed
- Test: `tests/bugs/recovery/undo/archiving-a-directory-that-a-rank-has-left-ends-the-job-at-a-loss`
- Rank: 2 (model-labelled)
- Group: identity
- Found by: a tester (a model)
- Promise: Finished output may be moved at any time. What would stop a rollback is announced within seconds, and a new snapshot follows.
- Shows: A home rank is in `day` at the snapshot, and then leaves it. The user archives `day`. Nothing is said and no snapshot follows. A node is lost 10 s later: the job rolls back, no node "sees its working directory", and it ends with 75. With the rank in a cloud, a new snapshot follows and the job goes on.
- Cause: Working directories are not among the names that `open_files::missing` watches (crates/state/undo/src/open_files.rs), so only the restorer finds that one has gone (read).
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: working and open directories are noted with the snapshot, by birth. A first fix in the agent missed cloud ranks, whose surveys have lost their directory by then. See [planned rollbacks](../planned-rollbacks.md).
