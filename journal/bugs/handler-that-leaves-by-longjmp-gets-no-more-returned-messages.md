# After an error handler has left by longjmp, later returned messages never reach it

- Status: fixed
- Test: `tests/bugs/mpi/elastic/handler-that-leaves-by-longjmp-gets-no-more-returned-messages`
- Rank: 1 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (an error handler that recovers by `longjmp`)
- Promise: M5, B5 ("it is called once for each message")
- Shows: three messages come back from a leaver. Expected three calls of the handler. Got one, while 300 later MPI calls succeeded. The other two are only printed at `MPI_Finalize`, and the status is 0.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/mpi/src/returned.rs:127-129 sets `IS_IN_HANDLER` and clears it only if the handler returns (read; the control agrees).
- The tester's idea for a fix: store the stack address with the flag, and treat a call from a frame at or above it as outside the handler.
- Found by: the known tester (a model)

## The fix

The flag is deleted. When errors wait, the library looks at the stack to see whether a handler is running, and its queue is in order before each handler is called.
Comparing stack addresses, as proposed, would take any deeper call after the jump for the handler's. Cost: a backtrace for each call while errors wait.
