# An elastic job reads a cut-short file that a message had announced as written, and exits with 0

- Status: fixed
- Test: `tests/bugs/files/served/a-file-announced-by-a-message-is-lost-with-its-node-in-an-elastic-job`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault
- Promise: F1, F11 (X28 lets a write be lost only if the job fails afterwards)
- Shows: a cloud rank adds records to a file that it keeps open, and tells rank 0 after each. Its node is lost just after rank 0 has heard of an 8 MiB record. Expected rank 0 to find all that came before the message, or an error that names the file. Got 4 to 5 of the 8.4 MB, with no error, no word of the file, and status 0.
- Repeats: 3 of 3; the control (the file is closed before each message, so it has no lease) is right 3 of 3.
- The tester's cause: crates/state/files/src/home/mod.rs:253 and leases.rs:235 (read). Under an exclusive lease messages do not wait for writes; order rests on the recall. When the holder is lost, `retain_sessions` drops the lease as if it had been returned. A fixed-size job then rolls back, but an elastic one goes on with messages that were ahead of the file.
- The tester's idea for a fix: grant no exclusive leases, on files or families of names, in an elastic job; or treat an unreturned one of a lost node as a failed write, and name the file.
- Found by: the elastic tester (a model)

## The fix

- Cause: As the tester read it. Leases on families of names are not affected, since messages wait for those changes. That was checked against the code, and by the script, which is right with the fix.
- Fix: An elastic job gets no exclusive lease on a file. Failing the job for an unreturned lease was rejected: a log would turn each lost node into a lost job.
- Cost: In an elastic job, a message that follows a write waits a round trip.
