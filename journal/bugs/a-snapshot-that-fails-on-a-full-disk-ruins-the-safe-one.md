# A snapshot that fails on a full disk makes every earlier snapshot useless

- Status: fixed
- Test: `tests/bugs/sites/disks/a-snapshot-that-fails-on-a-full-disk-ruins-the-safe-one`
- Rank: 1 (model-labelled)
- Group: commit
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A failed snapshot leaves the earlier one; `run` warns if there is none, after a move, or after four failures.
- Shows: The job wrote nothing while the disk was full. With room again a node is lost. The rollback and `resume` both refuse: "another process has deleted some of its records".
- The tester's cause: crates/state/undo/src/interval.rs:44 makes the interval's directory under its final name, then fails at the canaries. past.rs:128 takes that for a purge. past.rs:273 passes the damage to home's copy (read).
- The tester's remedy: Build every record under a draft name, and rename it once whole.
- Repeats at 953f10fe: 3 of 3; control right 1 of 1
- Fix: an interval is built under a draft name, with all its records, and published by a rename. `commits.rs` fails each call. See [planned rollbacks](../planned-rollbacks.md).
