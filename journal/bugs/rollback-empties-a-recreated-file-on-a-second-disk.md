# A rollback empties a file on a second disk that the job had removed and made again

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-empties-a-recreated-file-on-a-second-disk`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault
- Promise: R12, R1 (the old manual's `undo.md` lets home's ranks write outside the job's directories)
- Shows: the job's `out` is a link to another ext4 disk, as to scratch. After a snapshot rank 0 unlinks `out/restart` and creates it anew, both ranks write it, and a node is lost. Expected: the old restart file (100, 200) is back, and the job ends with 101, 201. Got: it comes back EMPTY, its old bytes are nowhere, and the job exits with 0 and the result 1, 1.
- Repeats: 4 of 4 runs; the control (`out` on the job's own disk) is right in 4 of 4.
- The tester's cause: crates/state/undo/src/recorder.rs:367 and disk.rs:81 (read; the control agrees). Across file systems the old file is kept as a copy, not a link, so its inode is freed and the new file gets the same number. `FileId` is only (volume, inode). Any writer but the creator (another rank, or the same one after the next snapshot) records a Shape of size 0 under that id, and past.rs:110 applies the NEW file's shape and blocks to the kept copy of the OLD one.
- The tester's idea for a fix: put the time of birth into `FileId` (as `Birth` in recorder.rs has it), or hold a copied file's inode. The same holds wherever `link` fails: a bind mount, project quotas, another user's file. A file that comes back as a copy also has a new inode number, which saved.rs `check_identity` refuses.
- Found by: the rollback tester (a model)

## The fix

The cause was as read. A file on another mount is now kept by a link in an annex there, so its number is never freed and it comes back as itself. A time of birth in the id was not used: NFS has none. See [Whose change is it?](../whose-change.md).
