# A moving rank replaces its target's own scratch input if the two files agree in name, size and time

- Status: fixed
- Test: `tests/bugs/files/temporary/move-replaces-another-nodes-input-of-the-same-size-and-time`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (each node has its own part of the input under one name in $TMPDIR, of equal size and unpacked by tar with the same second; a snapshot and a shrink)
- Promise: V15 (no other file is ever replaced), V2
- Shows: each rank should read its own part, or the job be stopped by name, as it is when the times differ. The target's file is overwritten with the other part, and rank 0, which never moved, reads part 1; status 0.
- Repeats: 3 of 3 runs; the control 0 of 3
- The tester's cause: a version is only size and time (crates/library/checkpoint/src/temporary/placing.rs:27). Once a snapshot has put the rank's own input in its ledger, saved/restoring.rs:49 takes any file with that stamp, on any node, for one that the rank left, though `place` has just seen that its content differs (read).
- The tester's idea for a fix: never replace a file whose stamp is the carried one's but whose content is not, and record on which site a version was left. `placing::remove` and the keeper's check (crates/state/temporary/src/left_behind.rs, `is_alike`) trust the same stamp.
- Found by: the moves tester (a model)

## The fix

- Cause: As the tester read it: size and time stood for the file, on any node.
- Fix: A version counts only together with the file's identity, so the move is refused with "already in use". See [the design](../temporary-files.md#whose-file-is-it).
- Cost: None.
