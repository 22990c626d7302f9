# A rollback silently undoes another process's edit that came between two ranks' writes to the same file

- Status: fixed
- Test: `tests/bugs/recovery/undo/an-edit-between-two-ranks-writes-is-undone-with-no-word`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault, and an edit of bytes that the job has written since the snapshot
- Promise: other processes' changes stay, and a clash with one ends the job with the cause
- Shows: the user's byte was gone, and the job exited with 0 and no word.
- Cause: a writer that finds a stamp which is not its own cannot tell another rank's from an outsider's, so that evidence is dropped for a file with several writers (`clash.rs`, read).
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

No history is needed. Each writer posts, where the others can read it, the one stamp that its last call left on the file, or "any" while a call is open (`crates/state/undo/src/stamps.rs`). A writer that finds a stamp later than all of those
has found a stranger's, and the rollback stops before it changes anything. The console's audit finds the same, so a new snapshot follows within seconds. It costs two small writes to the journal for each of the job's.

The same edit also went unseen, even with one writer, if a snapshot lay between the job's two writes and the rollback went further back, as to home's copy. The later interval's record of the file's shape is now compared with the earlier one's stamps.
`an_edit_between_two_writers_stops_the_rollback_and_their_own_do_not` has both, and failed on the second until that was added.

Both hold on a local disk. A file server stamps a file when a client's kernel sends the bytes, which may be half a minute after the call, so there a rank's own write looks the same as a stranger's. Only a copy of every byte that the job
writes could tell them apart. That limit stays in the manual.
