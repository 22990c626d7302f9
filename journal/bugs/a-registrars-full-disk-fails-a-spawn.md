# A registrar's full disk fails a spawn, which ends the job

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-registrars-full-disk-fails-a-spawn`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a fixer (a model), by reading
- Promise: The old manual's `epochs.md`: with full disks, the jobs in progress can finish.
- Shows: A job spawns a helper in each step. The registrar's disk is full for some seconds, and the job aborts.
- Cause: a spawn was refused like a resize, and a refusal ends most programs.
- Repeats: 1 of 1 at 816ad26d.
- Fix: the spawn waits until there is room, as it waits in a cut.
- Cost: the job stands still until somebody frees the space.
