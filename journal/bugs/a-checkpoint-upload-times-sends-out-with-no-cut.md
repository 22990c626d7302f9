# With --send-timeout and no fault, a cloud rank's checkpoint times out sends to it and ends the job

- Status: fixed
- Test: `tests/bugs/mpi/network/a-checkpoint-upload-times-sends-out-with-no-cut`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: plain use
- Promise: M10, in spirit. The old manual's `messages.md` lets a send fail if its receiver "has been silent", but here the library makes that silence itself.
- Shows: a cloud rank writes 24 MiB over a link of 20 Mbit/s, closes the file, and waits in `MPI_Recv`. Rank 0 sends it 4 bytes under `--send-timeout 3`. Expected success. Got class 112, "unknown until the cut heals", with nothing cut, and status 112. A node may be 128 MiB ahead of home, so the time-out that is safe depends on the link's share for that node.
- Repeats: 3 of 3; the control (a file of 100 bytes) is right 3 of 3.
- The tester's cause: crates/library/endpoint/src/paths/fenced.rs, `obstacle` and `hold`, with crates/library/delivery/src/timeout.rs:61 (read). Every frame for another node waits until the node's writes are home, confirmations and answers to probes included. The sender counts that as silence.
- The tester's idea for a fix: let a frame that only shows life pass the fence. The writer's own sends are held in the same way, with their clocks running.
- Found by: the elastic tester (a model)

## The fix

Cause: the sender took a peer's silence for a cut, and the file fence holds a writer's confirmations.
The count of silence is deleted, so a send times out only while its agent says that the receiver's domain is cut off
([the decision](../time-outs-only-in-a-known-cut.md)). Cost: a send to a paused node waits, until the node returns or is given up.
The simulator fails any time-out with no known cut, and finds the planted `TimeOutWithoutCut`.
