# A replay that cannot be checked ends with success

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `newest`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: a replay that passes over an input, and a journal that cannot be read or written at the job's end
- Promise: R1
- Shows: "warning: the replay's inputs cannot be checked", and status 0. What the rollback had undone is then removed.
- Cause: `judge_replays` took an error for no departure. A store that could not be examined counted as absent. The check also saved its progress first, so a full disk was enough for an error (these two were read, not shown).
- Fix: the job fails with the error, and keeps what was undone. The verdict no longer depends on a write.
- Option: failing on any error as it stood would have failed a right replay on a full disk.
- Cost: a right replay fails too if its journal is unreadable.
- Found by: the lead (a model), in the code

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's changes, so a new snapshot follows, and a rollback before that stops with the name. No replay begins.
