# Threads that write to two files at once make a rollback end the job, for a writer that does not exist

- Status: fixed
- Test: `tests/bugs/recovery/undo/threads-that-write-two-files-make-a-rollback-fail`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: an ordinary fault (threads of a home rank call `write` on two shared descriptors, without `O_APPEND`)
- Promise: R1, R12
- Shows: eight threads write one record each, to two files at a time. A node is lost. Expected: a rollback. Got: status 1, "out-17 holds more than the job wrote, so another process writes there too". With one file at a time it rolls back.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/watch/src/decode.rs:180, `at_position` (read). Writes that are let through together all see the same offset. The correction remembers one write, so a write to another file in between loses it, and the ledger's end is too low.
- The tester's idea for a fix: remember the last write for each open file. Over an older file's bytes, the same miss should leave a block unsaved, and so not undone.
- Found by: the leads tester (a model)

## The fix

The cause was as read. The keeper now remembers each thread's unfinished write, and a write at a shared position reaches as far as all of those on its file together. Remembering the last write for each file would still have fallen short when the later thread finishes first and writes again.
