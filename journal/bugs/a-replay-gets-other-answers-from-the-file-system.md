# A replay gets other answers from the file system

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`
- Kind: wrong answer, status 0
- Takes: a name that the job tests for, or an input outside its directories, which another process changes; and a lost node before the next snapshot by the clock
- Shows: `storm storm` for `calm storm`, with no warning. The rows `old-flag` and `old-table-outside` have these two
- Found by: a design review (a model), which tried the limits in the old manual's `undo.md`

## How it ended

[The rule on inputs](../validating-inputs.md) covers every answer, in any directory. The script's other rows take the place of 24 that each pinned one of the earlier guesses.
