# A replay whose spawned children swap member numbers never catches up, so a later STOP file fails the job

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-replay-whose-children-swap-numbers-never-catches-up`
- Rank: 2 (model-labelled)
- Group: catch-up
- Found by: a tester (a model)
- Kind: crash
- Trigger: ordinary fault
- Promise: A replay that sees a changed input before catching up is kept for `resume --feed`, or fails. A rollback is an announced epoch; spawns are redone without repeated output, and signals are sent again.
- Shows: the replay reprints every line, runs 200 steps further and takes a snapshot. `touch STOP` then gives status 1, "results cannot be trusted", where 0 was due.
- The tester's cause: crates/daemons/console/src/output/arrears.rs:38 keeps goals by member number. A finished child's goal is never met by the terser one that gets its number (read).
- The tester's remedy: count children's lines by parent and spawn, and drop a finished member's goal.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

Lines were owed by member number. Among the members that came after the snapshot, the counts are now matched in any order. See [the design](../gaps-in-the-rule-on-inputs.md#catching-up).
