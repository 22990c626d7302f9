# A replay on a filling disk is killed for a counter that it has rewritten itself

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-on-a-filling-disk-is-killed-for-a-counter-that-it-rewrote-itself`
- Rank: 2 (model-labelled)
- Group: given-way
- Found by: a tester (a model)
- Promise: A job that loses a node ends as an undisturbed run does. The journal gives way before the job's writes fail, and a new snapshot follows. Only another process's change stops a replay.
- Shows: A disk has 150 MB free. A job reads and rewrites a small file, writes 60 MB of history and loses a node. The journal gives way in the replay. The job is then ended with 1 and not kept, because "another process has made or changed counter". None has.
- Cause: `room::give_up` removes the old blocks. `old_bytes` in state/undo/src/inputs/restored.rs takes a file with none for one that was only appended to, so the job's new bytes are held against the hash of its first read (read). A file that was only appended to passes.
- Repeats: 3 of 3 at 40c9f99f; the control is right.

## The fix

The tester's cause held. Once the journal has given way, a file that the job has changed is judged by its old size and time alone, as a large file always is.
