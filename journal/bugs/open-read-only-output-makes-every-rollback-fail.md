# A snapshot is called safe, but cannot be restored, if a rank is writing a file whose mode is read-only

- Status: fixed
- Test: `tests/bugs/security/users/open-read-only-output-makes-every-rollback-fail`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (a user other than root; a rank holds open an output that it made with mode 444, or protected with `chmod` before closing it)
- Promise: R1, R4; V9 (open files keep their flags)
- Shows: each rank has `open(name, O_WRONLY | O_CREAT, 0444)` in a project's set-group-id directory. `snapshot` says done, and a node is lost. Expected: a rollback. Got: "cannot open out.0 on the target: permission denied, and no snapshot is left to go back to", and status 1. For ranks that restart in a cloud it fails in any directory (seen once). A move of such a rank to a cloud is refused with the same words.
- Repeats: 3 of 3 runs; the control (mode 644) is right in 3 of 3
- The tester's cause: crates/library/checkpoint/src/descriptors/saved.rs:269 opens the file again by its name, for writing, and `flush_and_check_names` tried only `O_PATH` when the snapshot was taken. At home the restorer's borrowed capabilities hide this, but only if the file has the user's primary group, which alone is mapped (restorer/namespaces.rs:108). The console has none for a cloud's open (read; at home with the primary group the rollback worked).
- The tester's idea for a fix: if the user owns the file, lend it the owner's bits for the open, in the restorer and in the console. Otherwise fail the snapshot with the cause, so that the one before is kept. Shared writable mappings are opened again by name too (not tried).
- Found by: the plain tester (a model)

As read. If opening a file again is denied, the new copy gives its owner the right for that one call, and puts the mode back. That works through a mount too. A rank that writes another user's file which it may not open again is refused at the stop, so the snapshot before is kept.
