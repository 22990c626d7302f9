# A flag that appears during a replay comes too soon

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-flag-that-appears-during-a-replay-comes-too-soon`
- Kind: wrong answer, status 0
- Takes: a lost node, and a file that another process makes in answer to the lost work, before the replay has redone that
- Shows: the replay finds the file at an earlier step than any undisturbed run could, with no warning
- Found by: a reviewer (a model), among the manual's limits

## The fix

Names that were absent are watched too, [until the replay has caught up](../validating-inputs.md). A job that sees one sooner is kept for `resume --feed`.
