# A cloud rank that has its node's equal copy of an input open never sees home's changes, and the job ends with 0

- Status: fixed
- Test: `tests/bugs/files/served/open-equal-copy-never-sees-homes-change`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (an unserved input that was copied to the cloud's nodes grows or changes at home while it is open)
- Promise: F15, F3 (a rank finds what it would find at home, or the job fails with the path)
- Shows: the rank reads the input, a line is appended at home, and 3 s after a barrier the rank reads again. Expected: the new line, or a failed job. Got: the old contents, and status 0. With snapshots, one that falls in that time does fail the job.
- Repeats: 5 of 5 runs; the control (`--files`) is right in 4 of 4.
- The tester's cause: crates/state/files/src/remote/view/filesystem.rs:162 and `read` (read). The copy is compared when its name is looked up. Reads of an open one go to the node's file, with its pages kept, and ask home nothing.
- The tester's idea for a fix: check the path with home at least once a second while such a file is open, and fail the job when it differs.
- Found by: the leads tester (a model)

## The fix

The cause was as read. An open copy is compared again every second, and at a read or a close that follows a message. A difference fails the job. Pages that the kernel holds can be read for up to a second more, but the close then keeps the job from succeeding. [The decisions](../the-view-proves-its-copies.md).
