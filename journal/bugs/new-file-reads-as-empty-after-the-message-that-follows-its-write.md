# A cloud rank reads a file as empty after the message that follows another rank's write to it

- Status: fixed
- Test: `tests/bugs/files/served/new-file-reads-as-empty-after-the-message-that-follows-its-write`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (the cloud rank makes the file with O_EXCL; a rank at home fills it and sends a message). No fault is needed; 5% loss also shows it
- Promise: F1
- Shows: expected 8 bytes after MPI_Recv. Got 0 bytes, from the first ten of 150 rounds on. Status 0.
- Repeats: 3 of 3 runs; the control (no O_EXCL, so the create does not wait for home) 0 of 3
- The tester's cause: crates/state/files/src/remote/naming.rs:114 (read, and fits the control). The answer to a create is stamped when it arrives, not when it was asked for. A message that overtakes it is heard before that stamp, so "the file is empty" counts as newer than the message for a second.
- The tester's idea for a fix: stamp with the time at which the call was queued (call_stamped has it). remote/entries.rs:38 does the same for mkdir, link, symlink and mknod, and any create that waits for home (a dot file, a full disk) takes this path.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. An `unlink` that waited had the same mistake. That was checked against the code, and by the script, which is right with the fix.
- Fix: The session gives each answer the time at which its call was last queued, and all changes of names use that.
- Cost: None.
