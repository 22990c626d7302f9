# A detached job that is shelved for lack of nodes can never be resumed

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-shelved-detached-job-cannot-be-resumed`
- Rank: 1 (model-labelled)
- Group: custody
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: With too few nodes a job waits 15 minutes, runs on if they return, and is otherwise shelved. Shelved images last 72 hours, through any restart, and `resume JOB` gathers them.
- Shows: `status` says "kept on its nodes". With all nodes back, `resume j` says "No such file or directory". A foreground job resumes.
- Cause: The console, or a standby, ends the spool by deleting `input` (console/src/daemon.rs:343, spool.rs:55). The handover names that very file (input.rs:51,175).
- The tester's remedy: Mark a finished spool by a file of its own. Remove nothing of a job that can be resumed.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a kept job's spool is finished by a file of its own, and keeps the input. See [the console's record](../the-consoles-record.md)
