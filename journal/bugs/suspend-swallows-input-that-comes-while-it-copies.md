# `suspend` silently swallows standard input that comes while it copies the images

- Status: fixed
- Test: `tests/bugs/recovery/kept/suspend-swallows-input-that-comes-while-it-copies`
- Rank: 1 (model-labelled)
- Group: stdin
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Resumed output begins at the snapshot, and input follows what the first `run` had got.
- Shows: A job reads orders from a pipe, and is resumed on that pipe. Status 0, and it has read `one, three, four`.
- Cause: console/src/kept.rs:368 saves the input first. The thread at input.rs:101 is still in `read`, takes the next bytes, and dies with them.
- The tester's remedy: Stop the reader before the input is saved: poll, and read only while the job can still use the bytes.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a pipe is read only when it is ready, and not once the input has been saved. See [the console's record](../the-consoles-record.md)
