# An agent's restart while a spawn's children start ends a job that has no snapshot

- Status: open
- Test: `tests/bugs/record/an-agents-restart-while-children-start-ends-the-job`
- Rank: 2 (model-labelled)
- Group: restart
- Found by: a tester (a model)
- Kind: crash
- Trigger: ordinary fault
- Promise: An agent's restart leaves ranks running, even with emptied `--state`; a duplicate name exits; a panic exits 101. Once any fault ends, the job goes on and can be resized.
- Shows: a default job at home loses no rank, yet aborts with 42, "Spawn failed: its agent restarted". The spawn should wait, as it does if the restart comes just before.
- The tester's cause: crates/control/membership/src/participant.rs:245 refuses, and event.rs:350 hands every refusal to the parent (read). Only jobs with a snapshot are spared, by a rollback.
- The tester's remedy: leave a spawn unanswered after a passing fault, so that it is tried again.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
