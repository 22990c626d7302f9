# A job that is resumed after a power cut succeeds without output from before its safe snapshot

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-power-cut-loses-output-from-before-a-safe-snapshot`
- Rank: 1 (model-labelled)
- Group: commit
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. `snapshot` returns when it is safe and synced; one also follows each resize and rollback. Shelved images last 72 hours, through any restart, and `resume JOB` gathers them.
- Shows: `history` lacks the first day, which was written and closed before `snapshot` returned. Status 0, no warning
- The tester's cause: crates/state/undo/src/journal.rs:113: `mark` syncs none of the files that the job has written, and records no size for them
- The tester's remedy: sync the files of the closing interval's ledgers before the snapshot is safe
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the console syncs what the job has written before any node reports its images saved. See [planned rollbacks](../planned-rollbacks.md).
