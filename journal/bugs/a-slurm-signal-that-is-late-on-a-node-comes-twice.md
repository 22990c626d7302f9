# Under Slurm a rank gets a signal twice if its node is reached over a second after `run`

- Status: open
- Test: `tests/bugs/sites/slurm/a-slurm-signal-that-is-late-on-a-node-comes-twice`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (a slow node)
- Promise: each rank gets each of Slurm's signals once
- Shows: the handler ran twice.
- Cause: `run` passes the signal on after a second, and Slurm's own then reaches the rank with nothing in between.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it stayed open

Nothing can hold back a signal that Slurm sends to the rank itself, and `run` cannot tell whether one will come. A longer wait makes it rarer, and takes that time from the last checkpoint before `KillWait` ends. Ranks would have to run outside the step's control group.

## Closed, and opened again

It was once called fixed by contract, and its script took "1 or 2 times". That passed with the bug still there, so the script is strict again.
[No rule gives each signal exactly once](../effects-outside-the-job.md#slurms-signals). What does hold has [a script of its own](a-timely-slurm-signal-is-lost-or-comes-twice.md).
