# With a cloud's relays dead, closing a file stops a rank's messages to its own neighbours

- Status: fixed
- Test: `tests/bugs/files/served/closing-a-file-in-a-cut-stops-messages-inside-the-cloud`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: an ordinary fault
- Promise: C11
- Shows: the file was written and synced before the fault, so nothing is left to order. Expected the message to the next node to arrive. Got nothing for 20 s, until the relay was back. Closing a file that was only read holds nothing up (one run).
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/state/files/src/remote/writing.rs:143 defers a `Flush` for any file that was ever written, even after `fsync`, and the node's fence holds all its messages until home answers (read).
- The tester's idea for a fix: clear `has_written` at a sync. For unsynced writes, let a message inside the domain carry the write's number, so that only the receiver's next file call waits.
- Found by: the known tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: A `close` holds no message back if a sync has followed the file's last write. After writes that are not synced it still does, since the receiver may act on their being at home.
- Cost: None.
