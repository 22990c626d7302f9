# A move that a full target refuses makes the job's safe snapshot unusable

- Status: fixed
- Test: `tests/bugs/sites/disks/a-move-refused-for-a-full-target-rules-out-the-rollback`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: A failed check or broken stream refuses the move with its cause, and the rank runs on. A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run.
- Shows: A node is lost just after the refusal. `run` exits 1, "rank 2: its change to ... could not be recorded", and keeps nothing. The rank had changed nothing there.
- The tester's cause: crates/state/temporary/src/guard/recording.rs:304 reports a failed record of the arriving copy, which never ran, as the job's irreversible effect. Home's copy is barred too (read).
- The tester's remedy: A copy that cannot record its arrival fails its own restore. Count effects only of copies that were let go.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause and fix: As the tester read. The keeper holds the call that it cannot record, ends the arriving copy, and gives the cause as that of a failed start. The job hears of no effect.
