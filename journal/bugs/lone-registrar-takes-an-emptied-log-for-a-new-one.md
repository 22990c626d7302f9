# A lone registrar whose log was cut to no bytes starts afresh, and jobs run on a drained node

- Status: fixed
- Test: `tests/bugs/operations/daemons/lone-registrar-takes-an-emptied-log-for-a-new-one`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (the file is there, and empty)
- Promise: O11, U6, U8
- Shows: expected it to exit, as for any other damage to the first part. Got a new log with no word in it or in `status`, and a job placed on the node whose drain was confirmed.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/daemons/registrar/src/format.rs:37 and disk.rs `read` treat an empty file like a missing one, though `replace` never leaves an empty one (read).
- The tester's idea for a fix: tell the two apart, and have a lone registrar refuse an empty file.
- Found by: the known tester (a model)

## The fix

- Cause: an empty file read as a missing one.
- Fix: the disk tells them apart, and a lone registrar refuses the first.
- Also: `crates/daemons/registrar/tests/cluster.rs` damages each byte of a lone registrar's log in turn.
