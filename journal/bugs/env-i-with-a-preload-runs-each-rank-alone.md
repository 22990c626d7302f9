# `env -i` with a preload runs each rank alone

- Status: fixed
- Test: `tests/bugs/mpi/calls/env-i-with-a-preload-runs-each-rank-alone`
- Rank: 2 (model-labelled)
- Group: start
- Found by: a tester (a model)
- Promise: behind a wrapper that clears the environment, a rank keeps its place in its job.
- Shows: Behind `env -i LD_PRELOAD=...` each rank has a world of one, and the job ends with status 0.
- The tester's cause, not checked: an environment counts as cleared only if it also lacks `LD_PRELOAD`.
- Repeats: 2 of 2 runs; the control is right.

It shows at 953f10fe too. [2b934b00](../work-set-aside.md) has a fix, and its cause on this page.

## The fix

The tester's cause held. An environment now counts as cleared if it lacks the ticket and the host's card, which no user sets.
