# If both halves of an exchange with a leaver fail, nothing says that the sent message was returned

- Status: fixed
- Test: `tests/bugs/mpi/elastic/sendrecv-with-a-leaver-hides-that-its-message-was-returned`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (`MPI_Isendrecv`, or `MPI_Sendrecv` on an older communicator, with a rank that leaves without sending)
- Promise: M5, M4 (an open send that the leaver never matched fails with class 110)
- Shows: rank 0's exchange is open as its partner leaves. Expected: class 110 or 111, or a line on standard error. Got: only the receive's `MPI_ERR_PROC_ABORTED`, which it also gets if the leaver did take the message. So the program cannot know that it must send it elsewhere.
- Repeats: 3 of 3 runs; the control (the leaver has sent its half) is right in 3 of 3.
- The tester's cause: crates/library/mpi/src/engine.rs:138 and point.rs:201 (read). The receive's error wins, and the send's is dropped.
- The tester's idea for a fix: hand the losing error to `returned::defer`, so that it comes as class 111. A time-out or an unknown outcome of the send is dropped in the same way.
- Found by: the leads tester (a model)

## The fix

If the receive has failed too, the send is treated as a freed one, so its fate comes at a later call: class 111, or 113 for a death or a time-out.
