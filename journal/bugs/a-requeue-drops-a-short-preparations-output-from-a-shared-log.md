# A requeue drops a short preparation's output from a shared log

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-requeue-drops-a-short-preparations-output-from-a-shared-log`
- Rank: 2 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: What a preparation has printed is printed again when it is passed over.
- Shows: One preparation has `>log 2>&1`, and the next adds a short line with `>>log`. After a requeue that line is gone. Slurm says COMPLETED.
- Cause: `print_again` judges by the file's size alone, and the first call's note that it is passed over has made the file long enough (read).
- Repeats: 2 of 2 at 58217172; the control is right. Before 03b65635 both lines were lost.
- Fix: a log counts as continued only if it still has the last 256 bytes with which the call left it.
