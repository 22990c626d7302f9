# A finished node's reboot fails an elastic job

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-finished-nodes-reboot-fails-an-elastic-job`
- Rank: 3 (model-labelled)
- Kind: a false failure. The other ranks run on, and no data is lost
- Takes: a rank that works on after `MPI_Finalize`, and an ordinary fault
- Promise: The old manual's `epochs.md`, How a job ends: after the loss of a finished node "the job can exit with 0". The old manual's `recovery.md`: it "causes no rollback"
- Shows: a node whose rank has exited with 0 reboots within the node time-out. `run` exits with 1: "rank 1 (m1) on east-0 is gone". A fixed-size job rolls back instead, and repeats its work. With `FAULT=relay` the node stays off and its only relay restarts, with the same status.
- Repeats: 3 of 3 for the reboot, and 2 of 2 for the relay. The control, in which the node only goes off, passes.
- The tester's cause: 128b2be6 keeps `Finding::Finished` only in a relay's copy of the node's last report, and sends it only if the node falls silent. A rebooted agent finds no process and reports `Exit::Vanished` (participant.rs, `review_members`). A restarted relay has no last report.
- The tester's idea for a fix: log which nodes have finished, in batches, while a finished job lingers.
- Regression: no. 3256a696 fails too.
- Found by: the core tester (a model)

## The fix

The tester's cause was right. Relays now tell the leader of finished nodes without waiting for their silence, in batches: at a tick, or before a report. The leader keeps them, with the epoch, until the job closes.
If such a node is lost, or reports that its ranks have vanished, it logs `Event::LostFinished`.

Rejected: logging each batch. Each entry makes every node report again, at the end of every job, and the stored job would need a new field.

Cost: a few more messages from each relay as a job ends. [A change of leader in the same outage](a-new-leader-forgets-that-a-node-had-finished.md) still loses the knowledge.
