# A temporary file that a rank made with its last free descriptor does not follow it

- Status: fixed
- Test: `tests/bugs/files/temporary/temporary-file-made-with-the-last-descriptor-stays-behind`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (a rank opens scratch files up to its limit before its first move)
- Promise: V13
- Shows: the rank has made and closed about 1,000 private files. Expected all to follow. Got a move that is done, and then the job killed (137), since the last file "stayed on a node that it has left".
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/checkpoint/src/temporary/ledger.rs, `note`, opens the ledger anew for each record, which fails with EMFILE, and drops the error (read; the control agrees).
- The tester's idea for a fix: append through the descriptor that is already open, or keep a failed record for later and refuse a move until it is written.
- Found by: the known tester (a model)

## The fix

- Cause: As the tester read it.
- Fix: With no descriptor left, the record is appended through the ledger's own, and a name is spelt out instead of being resolved.
- Cost: None.
