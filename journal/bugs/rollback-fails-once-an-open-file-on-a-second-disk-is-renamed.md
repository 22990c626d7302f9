# A rollback fails if the job has renamed or removed a file on a second file system that was open at the snapshot

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-fails-once-an-open-file-on-a-second-disk-is-renamed`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: R12 ("It is back under its old name. A file has its old inode number"), R1; the old manual's `undo.md` lets home's ranks write outside the job's directories
- Shows: the job's `out` is a link to another file system, as to scratch. Rank 0 has `out/history.part` open at the snapshot, and then closes it and renames it. A node is lost. Expected: a rollback. Got: "it writes history.part, which is not on storage that the target shares" on the rank's own node, three times, and status 1.
- Repeats: 3 of 3 runs; the control (`out` on the job's own file system) is right in 3 of 3.
- The tester's cause: crates/state/undo/src/disk.rs:81 (read). With no store on that file system, a file that loses its name is kept as a copy and comes back as a copy (restore.rs:275), with a new inode number. mover/src/manifest.rs `is_shared` and checkpoint's `check_identity` then refuse it. It passes only where the number happens to be used again. Hard links there come back as separate files.
- The tester's idea for a fix: make a store on each file system that the job changes, so that files are kept by links, or let a rollback accept the copies that it made, as it accepts remade directories.
- Found by: the rollback tester (a model)

## The fix

The cause was as read. The file is kept by a link in an annex on its own disk, and comes back with its inode number. See [Whose change is it?](../whose-change.md).
