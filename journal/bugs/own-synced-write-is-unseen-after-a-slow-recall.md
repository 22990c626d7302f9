# A cloud rank writes with O_SYNC, and its next read gives the old bytes

- Status: fixed
- Test: `tests/bugs/files/served/own-synced-write-is-unseen-after-a-slow-recall`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (another cloud that also reads the file is cut off for a few seconds; any recall of over 200 ms should do)
- Promise: F1 ("at once: processes of the same node"), F7
- Shows: expected version 2 from pread straight after pwrite returned. Got version 1, with status 0.
- Repeats: 3 of 3 runs; the control (no cut) 0 of 3
- The tester's cause: crates/state/files/src/remote/session.rs:224 with remote/writing.rs:75 (read). The node drops what it knows when the write is queued. Home postpones the write while it recalls the other lease, and the mount queues it again, so the node's own lease watch (leases.rs:170) overtakes it and learns the old version as newer than the change. Nothing is dropped when the write finally runs.
- The tester's idea for a fix: call change_blindly() again when a change that waited is answered. truncate by path, chmod, fallocate and setxattr (attributes.rs, filesystem.rs) have the same order.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: Writes that wait, `truncate`, `chmod`, `fallocate` and `setxattr` go through one function, which drops what the node knows both before the call and at its answer. A truncating open does so too.
- Cost: None.
