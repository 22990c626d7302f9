# A file that a cloud rank opens just as it is renamed never shows later writes

- Status: fixed
- Test: `tests/bugs/files/served/file-opened-as-it-is-renamed-stays-frozen`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a small file that the node read in the last second is opened again just after another rank renamed it, as in a log's rotation)
- Promise: F1, F3
- Shows: expected the open to fail, or the descriptor to show the line that was added and synced before a barrier. It shows 4 bytes of 8, 2 s later. Status 0.
- Repeats: 3 of 3 runs; the control (the open comes before the rename) 0 of 3
- The tester's cause: crates/state/files/src/remote/opening.rs:163 with remote/inodes.rs:85 (read). The open is answered from the cache and sent home by path. When that fails the inode is marked is_detached, which takes it for removed and makes its kept contents current for ever. But it was only renamed, and is still changing.
- The tester's idea for a fix: let home find the file by its number (a held O_PATH descriptor or a file handle), or fail reads with ESTALE once a message has come.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: An open goes ahead only through a handle that home already has for that very file. Any other waits, and home checks the file's identity. See [naming files by identity](../naming-files-by-identity.md). The frozen state is deleted.
- Cost: One round trip for the first reopening of a file that the node has just made, and for each reopening on NFS.
