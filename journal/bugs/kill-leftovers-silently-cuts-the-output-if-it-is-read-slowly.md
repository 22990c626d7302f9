# With `--kill-leftovers`, output that is read slowly is cut short, and the job gives 0

- Status: fixed
- Test: `tests/bugs/operations/jobs/kill-leftovers-silently-cuts-the-output-if-it-is-read-slowly`
- Rank: 1 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Output comes in whole lines up to 1 MiB, in each rank's order; a closed pipe ends the job.
- Shows: The script has a monitor, and logs by `exec > >(tee log)`. `run`'s pipe is read 6 s late. Status 0 and no word, with 18,324 of 19,286 lines in both output and log.
- The tester's cause: keeper/src/process/commands.rs:62 counts the 2 s "to pass their output on" also while the keeper itself takes no output (pipes.rs:41). A failed rank's commands have the same limit.
- The tester's remedy: Stop every leftover's clock while the keeper holds output back.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. The commands' clock stands still while their keeper holds output back, for up to 16 MiB of it, so that a monitor which never stops printing still ends. See [Closing a job](../closing-a-job.md).
