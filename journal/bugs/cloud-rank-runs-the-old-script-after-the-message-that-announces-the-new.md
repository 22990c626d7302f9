# A cloud rank runs the old version of a script outside the job's directories after the barrier that follows its change

- Status: fixed
- Test: `tests/bugs/files/served/cloud-rank-runs-the-old-script-after-the-message-that-announces-the-new`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use
- Promise: F1, F15 (X27 and the old manual's `paths.md` excuse a second)
- Shows: rank 0 writes a script before each barrier, and a cloud rank runs it after. Expected this round's script, or a failure that names the path. Got an older one in 9 of 10 rounds, and status 0.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/state/files/src/remote/view/sights.rs:13 and :46 trust what was seen for 0.9 s, whatever messages have come (read).
- The tester's idea for a fix: let a message from another node put the view's answers in doubt, as it does for served files, at least for paths that the user can write.
- Found by: the known tester (a model)

## The fix

The cause was as read, and the kernel kept each name for 100 ms more. Home says of each path whether the job's user could change it. Such a path has no time to live in the kernel, and a message puts it in doubt for the rank that got it. That costs one round trip at the first use after a message. Home also kept a program's hash under a version that could still change unseen, and does not any more. [The decisions](../the-view-proves-its-copies.md).
