# Children that are spawned in another order in a replay swap numbers, so one's output is doubled and the other's is missing

- Status: fixed
- Test: a row of `tests/bugs/recovery/snapshots/pipes-lose-or-repeat-lines-after-a-rollback`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (two ranks that each spawn)
- Promise: R11, R1 (X46 excuses it)
- Shows: every process prints the same lines in every run. Expected "child of 0" and "child of 1". Got "child of 0" twice on standard output, and status 0.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/control/membership/src/coordinator/spawn.rs:76 numbers children in order of arrival, from a counter that rewinding.rs:66 turns back (read; the control agrees).
- The tester's idea for a fix: key a child's lines by its parent, that parent's count of spawns and its own rank, and not by its member number.
- Found by: the known tester (a model)

## The fix

- Cause: lines were skipped by member number and count.
- Fix: they are matched by their text, across members. See [Matching replayed output](../matching-replayed-output.md). Children may still swap numbers, which shows only in `--label`.

## How it ended

The code that matched lines by their words is gone. [A pipe now gets a line once a snapshot covers it](pipes-lose-or-repeat-lines-after-a-rollback.md).
