# A rollback brings a cloud's link back without its mark, and the link then opens a private file

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-makes-a-clouds-link-the-users-own`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile cloud rank, a second file system below the job's directory, and a lost node)
- Promise: S8
- Shows: a cloud rank links out/link to a file of mode 600 in a directory of mode 700, and removes the link after a snapshot. A node is lost. Expected: the link comes back marked, and opens nothing. Got: it has today's time, `run` prints "serving read-only, behind your links", and the cloud rank reads the file, with status 0. Later jobs would serve it too.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/state/undo/src/disk.rs:93 `link_or_copy`: where a hard link fails, a symbolic link is made anew from its text, and its time, which is the mark, is dropped (read; the control, on one file system, keeps the time).
- The tester's idea for a fix: give the copy the original's times before it gets its name, as the branch for regular files does. Any other failure of `link` leads there too, such as `EMLINK`, which a rank can bring about on one file system. `merge` and `Aside::take` use the same function.
- Found by: the guards tester (a model)

## The fix

The cause was as read. The link is kept by a hard link in an annex on its own disk, so it comes back with its mark. Nothing is ever put back as a copy of a link, and one that is set aside across disks keeps its times. See [Whose change is it?](../whose-change.md).
