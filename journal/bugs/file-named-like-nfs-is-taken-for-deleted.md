# After a move, writes to an ordinary open file whose name begins with `.nfs` are silently lost

- Status: fixed
- Test: `tests/bugs/migration/open-files/file-named-like-nfs-is-taken-for-deleted`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (a name such as `.nfs-timings` or `.nfs_lock`, on any file system)
- Promise: V9, V2
- Shows: a rank has `.nfs-timings` open in the job's directory, on a local disk, and is moved. Its next `write`, `fsync` and `close` succeed, and the job exits with 0. Expected: the line is in the file. Got: it is nowhere.
- Repeats: 3 of 3 runs; the control (another name) is right in 3 of 3.
- The tester's cause: crates/library/checkpoint/src/descriptors/mod.rs:132 (read). `classify_file` takes any such name for NFS's stand-in for a deleted file, and gives the new copy a private, nameless one.
- The tester's idea for a fix: also require that the file is on NFS, and that the rest of the name is 24 hexadecimal digits. crates/state/undo/src/past.rs, `locate`, makes the same guess.
- Found by: the leads tester (a model)

A name now counts as NFS's only with exactly 24 hexadecimal digits, on NFS or on a mount.
