# Two registrars run on one state directory if its file system has no locks

- Status: fixed
- Test: `tests/bugs/operations/daemons/two-registrars-share-one-log-where-locks-fail`
- Rank: 1 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (one --state for two, on a disk whose `flock` gives ENOLCK, which strace injects here)
- Promise: U5, B3 (the guard "another registrar uses ...; give each its own --state")
- Shows: expected the second to be refused, as where locks work. Got "3 of 3 up" and no warning, with two votes in one file. No lost decision was shown.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/daemons/registrar/src/disk.rs:52 acts only on `WouldBlock` (read; the control agrees).
- The tester's idea for a fix: refuse, or warn, on any other error, and write the owner's name into the directory.
- Found by: the known tester (a model)

## The fix

- Cause: only a lock that was held kept a second registrar out.
- Fix: the first makes a link, `owner`, with its name. That needs no lock, and also holds between hosts.
- Also: refusing on any failure of `flock` would have stopped sites on NFS that work today, and missed mounts whose locks are local.
