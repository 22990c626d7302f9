# Freeing a send that has just been returned goes to the error handler, though the program collects returns

- Status: fixed
- Test: `tests/bugs/mpi/elastic/freeing-a-returned-send-aborts-a-job-that-collects-returns`
- Rank: 3 (model-labelled)
- Kind: crash
- Takes: an unusual case (`MPI_Request_free` of a large send, after its receiver has left)
- Promise: X11, I10, M11 (the old manual's `elastic.md`: after the first `causeway_returned`, returned messages "no longer go to handlers")
- Shows: a program that collects returns sends a leaver 1 MB and frees the request. Freed before the leave, the message comes back by `causeway_returned`. Freed after it, class 111 goes to the default handler and ends the job, and under any other handler there is no payload. Which it is can be a matter of timing.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/mpi/src/engine/table.rs:147, `detach` (read). A request that is already done has let go of its buffer, and its error goes to `returned::defer`, which does not look at `messages`.
- The tester's idea for a fix: keep the buffer of a returned send until its request is waited for or freed, and on a free pass it to `returned::keep`.
- Found by: the leads tester (a model)

## The fix

A returned send keeps a copy of its message until its request is collected or freed, and a free passes it on as any other return. It is a copy because `MPI_Request_get_status` may have given the buffer back.
