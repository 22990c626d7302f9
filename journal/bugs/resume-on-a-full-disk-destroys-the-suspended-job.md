# One resume while the job's disk is full makes a suspended job unresumable for good

- Status: fixed
- Test: `tests/bugs/sites/disks/resume-on-a-full-disk-destroys-the-suspended-job`
- Rank: 1 (model-labelled)
- Group: commit
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A damaged directory, too few holders or a stopped rollback makes `resume` exit 1 with the cause and no file changed. If no node can restore a rank, the directory stays usable; once ranks run, it and every copy are spent.
- Shows: The first `resume` fails with ENOSPC. With room again, the next says "another process has deleted some of its records".
- The tester's cause: crates/state/undo/src/journal.rs:241 commits the rollback by making an interval's directory. interval.rs:46 then fails, and the half-made interval supersedes the good one (store.rs:104).
- The tester's remedy: Commit by renaming a whole interval, which already holds what journal.rs:243-248 adds.
- Repeats at 953f10fe: 3 of 3; control right 1 of 1
- Fix: an interval is built under a draft name, with all its records, and published by a rename. `commits.rs` fails each call. See [planned rollbacks](../planned-rollbacks.md).
