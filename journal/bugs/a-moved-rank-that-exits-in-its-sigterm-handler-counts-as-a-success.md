# A moved rank that exits in its SIGTERM handler counts as a success

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-moved-rank-that-exits-in-its-sigterm-handler-counts-as-a-success`
- Rank: 2 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Kind: false success
- Trigger: unusual
- Promise: A stray `SIGTERM` gives 143 even after exit 0; a leftover command gets 10 minutes and then gives 1, unless `--kill-leftovers`.
- Shows: Rank 1 alone gets SIGTERM as it writes its result, and its handler exits with 0. The job gives 0 with half that result. Without the move it gives 143.
- The tester's cause: keeper/src/process.rs:160 reads the signal masks of its own child. After a move or rollback that is the warden, and behind a wrapper the script (read).
- The tester's remedy: Have the library tell of an exit inside the handler, wherever the rank is in the tree.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. The library wraps each handler for `SIGTERM`, and tells the agent when it is entered and left. No mask is read. See [Passing signals on](../passing-signals-on.md).
