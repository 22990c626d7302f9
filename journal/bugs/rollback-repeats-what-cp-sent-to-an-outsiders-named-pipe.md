# A rollback repeats what cp has sent to another process's named pipe

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-repeats-what-cp-sent-to-an-outsiders-named-pipe`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A job that loses a node ends with the files and output of an undisturbed run. The old manual's `undo.md` says that a write to a named pipe that neither the rank nor its commands read stops a rollback.
- The tester's cause: `Pipes::before_open` in crates/library/watch/src/call/contact.rs takes any open with `Intent::Look` for a reader. GNU cp 9 first opens its target with O_PATH and O_DIRECTORY, to learn whether that is a directory (read).
- The tester's idea for a fix: count only an open that can read, so not one with O_PATH or O_DIRECTORY.
- Shows: a rank runs `cp result PIPE`, where an outside process reads the pipe, and its node is lost. The job rolls back and ends with 0, with only the general warning about commands, and the outsider has the record twice. With `cat result >PIPE` it has it once.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

## The fix

The cause was as read. An open with `O_PATH` or `O_DIRECTORY` can neither read nor write a pipe, and is not shown to the record of pipes. It costs nothing.
