# unlink returns 0 in a cloud although home refuses it, and nobody is told

- Status: fixed
- Test: `tests/bugs/files/served/unlink-succeeds-but-the-file-stays`
- Rank: 2 (model-labelled)
- Kind: false success
- Takes: an unusual case (the rank has a lease on the name's family, and the directory has just been made read-only; the run drops root's right to ignore modes)
- Promise: F11 (a change that fails late ends the job), F15
- Shows: expected EACCES, as at home, or a failed job. unlink returned 0, the file is still there, and the status is 0.
- Repeats: 3 of 3 runs; the control (no lease) 0 of 3
- The tester's cause: crates/state/files/src/home/session/caching.rs:209 (read) ignores every failure of a deferred Remove, and remote/naming.rs:51 keeps believing that the directory is writable after the node's own chmod.
- The tester's idea for a fix: ignore only ENOENT, and forget writable_device when the directory's mode changes.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: Every lookup says anew whether its directory may be changed, and the node's own `chmod` ends that knowledge. A deferred removal that fails ends the job by name, unless the name has gone already.
- Cost: One `access` at home for each lookup.
