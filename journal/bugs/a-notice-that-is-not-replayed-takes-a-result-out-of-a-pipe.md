# A notice that the replay does not print takes a later result out of a pipe

- Status: fixed
- Test: a row of `tests/bugs/recovery/snapshots/pipes-lose-or-repeat-lines-after-a-rollback`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault
- Promise: R1, R15
- Shows: [the same loss](a-notice-that-is-not-replayed-takes-a-result-off-the-output.md) with `run | cat`, where nothing can be cut back.
- Found by: a fixer (a model), as a sibling

Each place now holds its old line's hash. A member that writes a spare line in another's place is out of step, and has nothing withheld. See [Matching replayed output](../matching-replayed-output.md).

## How it ended

The code that matched lines by their words is gone. [A pipe now gets a line once a snapshot covers it](pipes-lose-or-repeat-lines-after-a-rollback.md).
