# An ended child loses its process group in a move or rollback, so waiting for that group fails

- Status: fixed
- Test: `tests/bugs/migration/processes/an-ended-childs-process-group-is-lost-in-a-move`
- Rank: 2 (model-labelled)
- Group: survey
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: A tree of up to 64 wrappers and children moves and rolls back with its pids, pipes and statuses.
- Shows: `waitpid(-child)` gives `ECHILD`, where the command's status 7 was due. The failure goes unseen.
- The tester's cause: crates/library/checkpoint/src/tree/listing.rs:85 gives a zombie its parent's group.
- The tester's remedy: record each process's group and whole status, alive or not, and refuse what cannot be rebuilt.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause and fix: As the tester read. An ended child's group is judged and rebuilt as a living one's. One that has dumped core refuses, since its status cannot be made again. See [the design](../states-of-a-process.md).
