# After a spawn that failed, a rollback gives the replayed workers other member numbers, and their output is repeated

- Status: fixed
- Test: a row of `tests/bugs/recovery/snapshots/pipes-lose-or-repeat-lines-after-a-rollback`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R11 (spawns are replayed with the same member numbers), R15 (replayed lines are not repeated), R1
- Shows: after a snapshot, a manager tries to spawn a program that is not installed, gets the error, and spawns three workers of its own, one after another. Each prints one result. Its node is then lost, and the job rolls back. Expected on standard output: results 1 2 3. Got: 1 2 3 3, with status 0, and results 1 and 2 again on standard error as lines that "differ". The program is deterministic, and no two spawns overlap, so this is not K15.
- Repeats: 3 of 3; the control (no failed spawn) is right 3 of 3.
- The tester's cause: read. A spawn uses up its member numbers when it begins, also if it is then refused (crates/control/membership/src/event.rs:183). The rollback sets `next_member` back only to the first joiner that was committed since the snapshot (rewinding.rs:58-66), which lies past the refused ones. In the replay the failed spawn uses up that number, so each worker gets the next worker's, and the console skips lines by member number.
- The tester's idea for a fix: keep `next_member` in the snapshot and go back to that. A spawn that failed only the first time would then shift the numbers the other way, so it is better that a refused spawn uses up no numbers, or that output is keyed by world and rank.
- Found by: the history tester (a model)

## The fix

- Cause: the console skipped lines by member number and count, and a replay gave the workers other numbers.
- Fix: it skips a line only for an equal one, which another member may have printed. See [Matching replayed output](../matching-replayed-output.md). A spawned member's label is left out of the comparison.
- Not taken: keeping the next member's number in the snapshot. That changes what a logged rollback does, so older logs would replay differently, and it fails when a spawn is refused only once.
- Other tests: the unit tests of `run/output.rs`.

## How it ended

The code that matched lines by their words is gone. [A pipe now gets a line once a snapshot covers it](pipes-lose-or-repeat-lines-after-a-rollback.md).
