# `resume --same-input` takes no input at all for a pipe that was first read after the snapshot

- Status: fixed
- Test: `tests/bugs/recovery/kept/same-input-takes-no-input-for-a-pipe-that-was-first-read-after-the-snapshot`
- Rank: 2 (model-labelled)
- Group: stdin
- Found by: a fixer (a model), by reading
- Promise: A job that is given another input than it had is refused.
- Shows: A job first reads its pipe after its snapshot, and loses its `run`. In `producer | causeway resume j --same-input` the producer fails at once. The job finds its input empty, and exits with 0.
- Cause: The handover's trace had no bytes, so every stream matched it.
- Fix: The console's record says that some input had come, so an empty stream is refused.

Any other stream passes, and that is sound. The handover is written while the ranks stand still, so the snapshot has seen no byte that the trace lacks, and the replay reads all of them anew.

The exception is a handover of 953f10fe, which says only that some input had come. Nothing is left to compare, so the option is the user's word. Refusing it would lose a job whose snapshot is whole.
