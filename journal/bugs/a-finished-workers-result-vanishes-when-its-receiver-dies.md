# A spawned worker's result vanishes with no report if the worker has finished when its receiver dies

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-finished-workers-result-vanishes-when-its-receiver-dies`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: "If a leaver, or any rank of an elastic job, dies before it has given account, each message that it may not have received comes back as an error that says unknown" (the old manual's `promises.md`). "For a sender that has left ... a survivor prints them on standard error" (the old manual's `elastic.md`).
- The tester's cause: crates/library/mpi/src/ending.rs (read). Only `leave` calls `witness::pass_on`. A spawned world goes through `finish`, and takes its list of sends with no receipt along.
- The tester's idea for a fix: pass the list on in `finish` too, when the rank's world leaves before the job's end.
This is `a-leavers-completed-send-vanishes-when-its-receiver-dies` by another road. A worker sends its result, and finalises. The parent dies before it receives.
Nothing names the message, and `run` exits with 0. In the control the parent dies first, and the worker's handler is told. The last release has it too.

## The fix

- Cause: as the tester read.
- Fix: a spawned rank gives its list to the witnesses as it finalises. It first waits up to 2 s for receipts. Otherwise a farm's witnesses would keep a list for every worker that it ever had, and print them all at the master's death.
- Cost: in an elastic job, a worker that sends just before `MPI_Finalize` stays about a second longer.
- Left: witnesses are ranks of the first world. If that finishes before its children, the lists go with it.
