# An input that is changed during the replay is taken too early

- Status: fixed
- Test: `tests/bugs/recovery/undo/input-changed-during-the-replay`
- Kind: wrong answer, status 0
- Takes: a script that replaces the forcing once the job has said that it has read it; and a node that is lost in between
- Shows: `tuesday tuesday` for `monday tuesday`
- Found by: a test of the rule on inputs (a model)

## The fix

Answers were compared only at the rollback. The console now [watches over them during the replay](../validating-inputs.md#how-it-works) too, and fails the job with the name.
