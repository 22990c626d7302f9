# A cut of 15 s silently truncates the restart file of a cloud rank that has exited non-zero

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-short-cut-silently-truncates-the-restart-file-of-a-rank-that-exits-non-zero`
- Rank: 1 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: Calls reach home once and in order through relay deaths, cuts and agent restarts; `fsync` means home's disk. A cut-off domain, or one without relays, is awaited without limit and loses no node; `cancel --force` closes the job without it. It exits 1 for a skipped `MPI_Finalize`, unprotected lost node, failed write or output, or unserved path. `write` and `close` may succeed for data that never arrives; the job fails afterwards.
- Shows: The rank's `write` and `close` succeed, and it exits with 99, "start me again". After the cut `run` gives 99, and says nothing of `restart`, which has 0 of 12,000,000 bytes.
- The tester's cause: agent/src/job.rs:153 stops a doomed job's mount after 10 s of the console's silence. processes/process.rs:126 notes lost writes only for an exit with 0.
- The tester's remedy: Keep writes until the log gives the console up. Report every lost write.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. The agent's own verdict is gone. The leader gives the console up in a doomed job too, and only then are writes dropped. A node logs those that it has dropped. See [Closing a job](../closing-a-job.md).
