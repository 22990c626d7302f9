# A rollback silently cuts a finished file that the user has moved to an archive, outside the job's directories

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-cuts-a-file-that-the-user-has-archived`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault
- Promise: R13 (the old manual's `undo.md`: another process's move of a changed file stops the rollback, and its changes stay)
- Shows: a model writes a year under a draft name, syncs it, and publishes it by `rename`. The archiver does `mv year.1 ARCHIVE/` on the same disk, and a node is lost. Expected: the archived file is left alone, or the rollback stops with "has been moved". Got: "the job runs again", and ARCHIVE/year.1 has 40 of its 100 lines until the replay catches up, so a tape copy or plot made meanwhile is wrong. If the job ends first (here `cancel`), it stays cut. Nothing names that file; its bytes are only in `undone-1`, under the draft's name.
- Repeats: 3 of 3 runs; the control (copy and remove, as `mv` does to another disk) is right in 3 of 3.
- The tester's cause: crates/state/undo/src/past.rs:111, clash.rs:39 and restore.rs:146 (read). A file that the job renamed is found through the journal's own hard link, so nobody checks that it still has the name the job gave it. Its bytes are put back in place, and it is linked to the draft's name again. The archive and the job's file then stay one inode, so the archiver's next `mv` meets "the same file".
- The tester's idea for a fix: before changing a kept file, count its links against the names that the job's records explain. If it has another, restore into a copy (or stop with the cause). An archive made with `ln` in place of `mv` is cut in the same way (1 of 1).
- Found by: the user tester (a model)

## The fix

The cause was as read. A file's record has its link count, and a rollback counts the names that neither that nor the job explains. If there is one, the old bytes go into a copy, which takes the job's names. The archive is not touched, and the job goes on. It costs a copy of the file. See [Whose change is it?](../whose-change.md).
