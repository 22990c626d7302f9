# Once a spawned worker has finalised, the manager's MPI_Iprobe or open receive for it ends the job

- Status: fixed
- Test: `tests/bugs/mpi/spawn/probe-of-a-finished-spawned-worker-kills-the-job`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: plain use
- Promise: I1
- Shows: a job that is not elastic. A manager polls two spawned workers in turn; each sends a result and calls `MPI_Finalize`. The program is correct: the two are still connected, so `MPI_Finalize` is collective over both, a probe finds nothing, and a spare receive can be cancelled. As soon as the first worker is done, `MPI_Iprobe` (or `MPI_Test` of the spare receive) fails with "Process left the job", and the default handler kills the job with the other worker's result not yet in. The same loops over ranks of one world are fine. The old manual's `elastic.md` gives this error only for leavers of an elastic job, and lets children exit early only after `MPI_Comm_disconnect`.
- Repeats: 3 of 3, both ways; the control (workers wait for the manager before they finalise) is right 3 of 3.
- The tester's cause: crates/library/delivery/src/common.rs:126-128 and departure.rs:179-184 (read). A world that finishes is closed like a leaver, so probes fail and posted receives are ended. mpi/src/elastic/mod.rs (`adopt`) tells the two apart, but only for collective calls.
- The tester's idea for a fix: for a member whose whole world finished, let a probe find nothing and leave posted receives open (a blocking wait on one may still fail), or keep connected children until their parents finalise.
- Found by: the mpi tester (a model)

## The fix

Delivery still says that the member sends no more, and the MPI layer asks whether it left. If not, `MPI_Iprobe` finds nothing, and the receive lies dormant: tests say that it is open, and it can be cancelled or freed.
Only a wait that nothing else could end gives the error, in place of a hang. The question is asked at each look, since a leaver's ledger can come before its epoch.
Keeping finished children until their parents finalise would have held their nodes.
