# In an elastic job, the file locks of a lost cloud node are never dropped, and survivors wait for ever

- Status: fixed
- Test: `tests/bugs/files/served/lock-of-a-lost-node-is-held-for-good`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: an ordinary fault (a cloud node is lost while a rank there holds a flock or fcntl lock, as every open HDF5 file does)
- Promise: F5, E17
- Shows: expected the lock to go with its dead holder. The job "goes on without" the rank, but rank 0 still waits in flock 60 s later (and 240 s, in one longer run).
- Repeats: 3 of 3 runs; the control (only the rank is killed) 0 of 3
- The tester's cause: crates/state/files/src/home/mod.rs:257 and home/undoing.rs:77 (read). A node that has left only has its session "retired", for the next rollback to close. The dead node's connection keeps the session, with its open files and locks, and an elastic job never rolls back. Its leases are ended rightly.
- The tester's idea for a fix: close the session's files in retain_nodes(), or end its connection. A queued flock of the dead node would also be granted to it and kept (home/locks.rs, wait_for).
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: A mount's open files, locks and leases end in one place, `home/sessions.rs`: when its node leaves the job, when a newer mount of that node calls, or when the node's agent says that it has none.
- Cost: None.
