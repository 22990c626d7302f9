# Compressing an older file on NFS stops a rollback

- Status: fixed
- Test: `tests/bugs/recovery/undo/compressing-an-older-file-on-nfs-stops-a-rollback`
- Rank: 3 (model-labelled)
- Found by: a fixer (a model), as what is left of [an earlier bug](archiving-a-file-that-was-begun-before-the-snapshot-ends-the-job-at-a-loss.md)
- Promise: archiving finished output needs no option
- Shows: the job has written a file before and after its snapshot. The user compresses it, or moves it out of the job's directories, and a node is lost before the next snapshot is safe. The rollback is refused, and no byte is lost
- Cause: the file's old part is gone, and on NFS [no descriptor keeps it](../archived-output.md). The same holds on any disk if the console was replaced, or had not yet seen that the file was changed
- An idea for a fix: read the old part from the compressed file, whose size and time the ledger can check
- Fix: the rollback unpacks `NAME.gz`, `.xz`, `.zst` or `.bz2` with the user's own tool, if that is newer than the snapshot and the checksums explain its new bytes (`archives.rs`; only `gzip` was tried). A file that has left the job's directories still refuses the rollback, and loses nothing.
