# With no fault, a write from before a message lands on top of the receiver's later write, which is lost

- Status: fixed
- Test: `tests/bugs/files/served/an-earlier-leased-write-lands-on-top-of-a-later-one`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use (a rank opens a small file a second time within a second, while another node has begun to write that one)
- Promise: F1, F7 (a change that came before a message is seen first; calls reach home in order)
- Shows: rank 0 writes "earlier" to a file that it keeps open, and tells rank 1 on another node, which writes "later" in the same place. Just before, rank 0 has looked again into a log of rank 2's. Expected: "later". Got: "earlier" in 3 or 4 of 4 files, with status 0 and default options.
- Repeats: 4 of 4 runs; the control (no second look) is right in 4 of 4.
- The tester's cause: crates/state/files/src/home/recalling.rs:39 to :43 (read; the control fits). The second `open` is deferred and raises no fence (remote/opening.rs:157). At home it stalls rank 0's session until the log's lease is back. Rank 0's write queues behind it, and its message does not wait, since that file has a lease. Rank 1's deferred write clashes with this lease, finds its holder stalled, and goes ahead of the recall to avoid a deadlock.
- The tester's idea for a fix: never let a change pass a holder's queued writes. Raise the fence for a deferred read-only open, or let it go ahead of the recall itself, since the mount has the contents. An `O_EXCL` create or a rename under a family's lease can be overtaken in the same way.
- Found by: the leads tester (a model)

## The fix

- Cause: As the tester read it. The early open was the only call that could stall a session and hold no message back. That was checked against the code, and by the script, which is right with the fix.
- Fix: An open that nobody waits for recalls no lease, and its answer is not used. So a stalled holder has no queued write that anybody has been told of. Raising the fence for it would have cost a round trip for each reopened input.
- Cost: None.
