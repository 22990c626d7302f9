# A rank's long background command is killed

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-ranks-long-background-command-is-killed`
- Rank: 3 (model-labelled)
- Kind: a command's work is cut short. `run` names it, and exits with 0
- Takes: a command that runs for over 20 s after its rank's exit with both outputs redirected, or for over 10 minutes without
- Promise: a drop-in library (README). MPICH's launcher leaves the first kind running, and waits for the second
- Shows: "a rank has left a command running (sleep), which is now killed"
- Cause: the limits of [the fix for shorter commands](a-ranks-last-background-command-is-killed-in-silence.md). Nothing tells such a command from a monitor that never ends, and it cannot be left running, since it needs its keeper and the job's file service
- Regression: no
- Found by: a fixer (a model)

## How it ended

Every command gets 10 minutes, and one that is killed then fails the job. See [the rule on endings](../endings.md).
