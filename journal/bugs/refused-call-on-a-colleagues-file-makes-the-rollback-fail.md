# A call that was refused, and changed nothing, makes the next rollback fail

- Status: fixed
- Test: `tests/bugs/recovery/undo/refused-call-on-a-colleagues-file-makes-the-rollback-fail`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (a user other than root; since the snapshot a rank has tried to remove, rename or overwrite a file that it may not, and has gone on)
- Promise: R1, R12; it is none of the causes in the old manual's `undo.md`, "What stops a rollback"
- Shows: the ranks run `rm -f in/old.log` in a colleague's directory, and get EACCES. A node is lost. Expected: a rollback. Got: "its files cannot be taken back: cannot set aside in/old.log: Permission denied", and status 1. With TRY='echo new >in/old.log' it is "cannot restore". Also seen, once each: a home rank alone, a cloud rank alone, a refused `mv`, and a refused O_TRUNC of an unreadable file ("could not be saved").
- Repeats: 3 of 3 runs, and 3 of 3 with that TRY; the control (no attempt) is right in 3 of 3
- The tester's cause: the old state is saved before the call, and the record stays if the call fails (crates/state/undo/src/recorder.rs:216, :231, :261). Another user's file cannot be linked, so a copy is kept (disk.rs:81). The rollback finds that the name holds another inode than that copy, and tries to move the untouched file away (restore.rs:255), or to write its bytes back (:224) (read; the messages agree).
- The tester's idea for a fix: record nothing for a call that `faccessat` says will be refused, and in a rollback leave alone a file whose inode, size and times are as recorded. The refused call also copies the whole file into the journal, however large (read).
- Found by: the plain tester (a model)

## The fix

The cause was as read. A call that `access` or a sticky directory says will be refused is not recorded, any other that fails claims no name, and no copy stands in for a file that cannot be linked. See [Whose change is it?](../whose-change.md).
