# `env -i` with a preload runs each rank alone

- Status: fixed
- Test: `tests/bugs/messages/env-i-with-a-preload-runs-each-rank-alone`
- Found by: a tester (a model)
- Promise: behind a wrapper that clears the environment, a rank keeps its place in its job.
- Shows: Behind `env -i LD_PRELOAD=...` each rank has a world of one, and the job ends with status 0.
- The tester's cause, not checked: an environment counts as cleared only if it also lacks `LD_PRELOAD`.
- Repeats: 2 of 2 runs; the control is right.

That was the cause. It now counts as cleared if it lacks the ticket and the host's card, which no user sets.
