# A Python import makes a later forcing file end the job at a lost node

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `imported`
- Rank: 2 (model-labelled)
- Kind: the job ends where it could go on
- Takes: a Python script in its run directory, any first import since the snapshot, a new file there that the model opens by name, and a lost node before the next snapshot (some seconds in a lab)
- Promise: R1. The old manual's `undo.md` states the rule, but this model never lists anything itself
- Shows: status 1, "forcing.2, which the job has read, came from another process after it had listed the directory". It also ends for `__pycache__/m.cpython-311.pyc`, if the user has imported the same module in a script of their own
- Repeats: 3 of 3; the control passes (1 of 1)
- The tester's cause: Python lists each changed directory of `sys.path` at an import, and `is_newcomer` (78f61c88) then holds for every new file below it (read, not proved)
- The tester's idea for a fix: let the rollback go on and leave the newcomer out of the replay's first listings, or pass over a name that the job had asked for by name; at least pass over `__pycache__`
- Regression: yes: 3256a696 is right (1 of 1)
- Found by: the clients tester (a model)

The cause was as read. A newcomer no longer stops a rollback: [the replay is checked instead](a-job-with-a-steady-feed-no-longer-survives-a-lost-node.md), and this one reads what the first course read.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's does change, so a new snapshot follows. A rollback before that stops and names `--feed`, and with that option it runs. Such a stop is no bug: a job whose replay would be wrong makes the same calls.
