# A move clears O_NONBLOCK on the standard streams, so a rank that polls its input hangs

- Status: fixed
- Test: `tests/bugs/migration/open-files/nonblocking-input-blocks-after-move`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: plain use (a time loop that looks for a steering key without waiting; one move)
- Promise: V9 (flags are kept), V2
- Shows: the rank should go on stepping and end. After the move its next `read(0)` blocks until somebody types, and `F_GETFL` shows that the flag has gone.
- Repeats: 3 of 3 runs; the control 0 of 3
- The tester's cause: crates/library/checkpoint/src/descriptors/saved.rs:320 duplicates the new keeper's stream, and `Saved::install` never applies the saved `flags` to it (read).
- The tester's idea for a fix: `F_SETFL` the saved status flags on `Standard` descriptors; a second opening such as /dev/stdin needs a reopening of its own. A rollback has the same fault.
- Found by: the moves tester (a model)

A stream now gets its saved flags. Duplicates share them as before, and a second opening, such as /dev/stdin, is opened again by itself.
