# Under Slurm a rank gets a signal twice if its node is reached over a second after `run`

- Status: fixed
- Test: `tests/bugs/operations/a-slurm-signal-that-is-late-on-a-node-comes-twice`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (a slow node)
- Promise: each rank gets each of Slurm's signals once
- Shows: the handler ran twice.
- Cause: `run` passes the signal on after a second, and Slurm's own then reaches the rank with nothing in between.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it stayed open

Nothing can hold back a signal that Slurm sends to the rank itself, and `run` cannot tell whether one will come. A longer wait makes it rarer, and takes that time from the last checkpoint before `KillWait` ends. Ranks would have to run outside the step's control group.

## How it ended

By contract: the promise is now at least once. [No single path was found](../effects-outside-the-job.md#slurms-signals). The script checks that a late signal is not lost, and that a timely one comes once.
