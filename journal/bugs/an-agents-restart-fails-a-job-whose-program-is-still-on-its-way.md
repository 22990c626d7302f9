# An agent's restart fails a job whose program is still on its way to that node

- Status: fixed
- Test: `tests/bugs/operations/jobs/an-agents-restart-fails-a-job-whose-program-is-still-on-its-way`
- Rank: 2 (model-labelled)
- Group: start
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: An agent's restart leaves ranks running, even with emptied `--state`; a duplicate name exits; a panic exits 101.
- Shows: The agent restarts, with its state, at the start of a 10 s transfer. No process of the rank has existed. Status 1: "rank 1 is gone".
- The tester's cause: agent/src/job/launch.rs:74 notes the start before it mounts the files and fetches the program, which can take minutes in a cloud.
- The tester's remedy: Note each rank just before its keeper is started, and start the unnoted ones after a restart.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. The start is noted just before the node's first keeper. A restart between the arrivals of two programs on one node still fails the job, with its cause.
