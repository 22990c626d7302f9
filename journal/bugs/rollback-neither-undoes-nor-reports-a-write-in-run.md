# A rank's writes below /run are neither undone by a rollback nor reported, and the job ends with 0 and a wrong count

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-neither-undoes-nor-reports-a-write-in-run`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (with a file in `/run/user/UID`, which is `$XDG_RUNTIME_DIR`, or in `/run/lock`)
- Promise: R1, R12 (the old manual's `undo.md`: a write on the node's own disk, outside the temporary directories, stops the rollback)
- Shows: a home rank appends one line to a file below `/run`, and another node is lost. Expected: one line at the end, or status 1 with the file's name. Got: two lines, status 0 and no word. In `/dev/shm` it has one.
- Repeats: 3 of 3 runs; the control (`/dev/shm`) is right in 3 of 3.
- The tester's cause: crates/daemons/agent/src/job/watching.rs:16 (read). `NODES_OWN` exempts `/run` and all of `/dev` from the journal, since what is there "travels in their images", but only the temporary directories do.
- The tester's idea for a fix: treat `$XDG_RUNTIME_DIR` as a temporary directory, and exempt only devices, sockets and pipes in the rest, so that a regular file there stops the rollback.
- Found by: the leads tester (a model)

## The fix

The cause was as read. `/run` and `/dev`, but for `/dev/shm` and `/dev/hugepages`, now count as a node's own disk: a change of a regular file or a name there stops a rollback, with the name. Devices, pipes and sockets are written as before.
