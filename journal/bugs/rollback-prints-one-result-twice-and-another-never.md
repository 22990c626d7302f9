# After a rollback, standard output has one result twice and lacks another

- Status: fixed
- Test: a row of `tests/bugs/recovery/snapshots/pipes-lose-or-repeat-lines-after-a-rollback`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (a manager that prints results as they arrive)
- Promise: R1, R15 (X44 excuses it)
- Shows: expected each result once, in either order. Got "result of task 1" twice and status 0, which no undisturbed run can print. Task 2's is only on standard error, after a note.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/tools/cli/src/run/output/text.rs:79 skips lines by count, whatever their text (read).
- The tester's idea for a fix: when the output is a file or a detached job's spool, cut it back with the job. Otherwise match replayed lines by hash, and print those that are new.
- Found by: the known tester (a model)

## The fix

- Cause: lines were skipped by count, whatever their text.
- Fix: only a line that has been printed is skipped. See [Matching replayed output](../matching-replayed-output.md).
- Cost: a result that comes in the place of another is printed late, once that other has come again.

## How it ended

The code that matched lines by their words is gone. [A pipe now gets a line once a snapshot covers it](pipes-lose-or-repeat-lines-after-a-rollback.md).
