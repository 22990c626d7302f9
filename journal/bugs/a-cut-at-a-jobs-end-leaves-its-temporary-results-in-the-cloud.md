# A cut of 30 s at a job's end leaves its temporary results in the cloud, with status 0

- Status: fixed
- Test: `tests/bugs/files/temporary/a-cut-at-a-jobs-end-leaves-its-temporary-results-in-the-cloud`
- Rank: 1 (model-labelled)
- Group: clocks
- Found by: a tester (a model)
- Kind: false success
- Trigger: ordinary fault
- Promise: Files left at the end reach the first node; past 256 MiB, or if the name is taken, `run` says where they are. A cut-off domain, or one without relays, is awaited without limit and loses no node; `cancel --force` closes the job without it.
- Shows: The cut heals while the job still waits for it, yet the result is never delivered. `run` prints one line and exits with 0, so the only copy is on a machine that may be switched off.
- The tester's cause: agent/src/job/temporary/deliveries.rs:114 and 226 time out after 30 s of wall time, cut or not.
- The tester's remedy: One time-out helper that counts only reachable time, as streams do.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2
- Cause: each answer was awaited for 30 s of wall time
- Fix: only a job that has failed has a limit, and that leaves cuts out
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
