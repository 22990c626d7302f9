# After a rollback the replay runs out of disk, in a job whose output fits

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-needs-twice-the-disk`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (on a disk or quota with less room to spare than the job has written since the snapshot)
- Promise: R1 (the old manual's `undo.md`, Disk space: "Appended bytes and new files cost nothing"); see D15
- Shows: the job's one new file takes 20 of 32 MiB, and a node is lost. Expected: the file of an undisturbed run. Got: the replay's `write` fails with `ENOSPC` at 12 MiB. `run` says nothing of the hidden 20 MiB, and removes them at the end, so the user finds a disk with room. A program that does not check, as here, ends with 0 and a short file.
- Repeats: 3 of 3 runs; the control (no node is lost) is right in 3 of 3.
- The tester's cause: crates/state/undo/src/restore.rs, `Aside` (read). What is undone is kept on the job's own disk until the job succeeds, and each rollback adds to it.
- The tester's idea for a fix: drop what was set aside once the job has passed that point, as shared/design.md says, and when the disk is short let it go early or stop with the cause. At least say how much is held.
- Found by: the leads tester (a model)

## The fix

The cause was as read. If the disk has less room than was set aside, that goes to `/var/tmp` on the console's host, with a link in its place; with no room there, the job ends with the cause. Dropping it early would destroy what `fsync` confirmed. A file that was set aside is also removed once the job has written the same bytes again, which is the only sure sign that it has passed that point. A user's quota does not show in `statfs`, and is not foreseen.
