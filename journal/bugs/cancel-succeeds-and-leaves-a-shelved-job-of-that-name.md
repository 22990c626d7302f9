# `cancel` succeeds and leaves a shelved job of that name

- Status: fixed
- Test: `tests/bugs/recovery/kept/cancel-succeeds-and-leaves-a-shelved-job-of-that-name`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a fixer (a model)
- Promise: `cancel` gives a shelved job up (the old manual's `commands.md`).
- Shows: A job is shelved, and a newer one with its name ends. `cancel NAME` gives 0, and the first job still holds its nodes.
- Cause: A name stands for its newest job.
- Fix: `cancel` then exits with 1, and gives the shelved job's id.
- Not chosen: cancelling the older job. A repeated `cancel` that was meant for the newer one would destroy it.
