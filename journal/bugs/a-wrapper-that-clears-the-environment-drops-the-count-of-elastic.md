# Behind `env -i`, `--elastic=2` silently becomes `--elastic`, and a joiner enters in mid-step

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-wrapper-that-clears-the-environment-drops-the-count-of-elastic`
- Rank: 2 (model-labelled)
- Group: steps
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: An elastic world changes only in a world barrier, survivors in order and joiners last, and with `--elastic=N` only at every Nth.
- Shows: After a join that is done, steps count too many cells, such as 6720 for 5040, with no error.
- The tester's cause: mpi/src/elastic/watch.rs:90 reads N from an environment variable, which interpose/src/exec.rs:88 does not restore. That the job is elastic comes from the agent.
- The tester's remedy: Send N with the job's settings, like every option that the library obeys.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: a wrapper's `exec` passes the count on wherever the ticket goes.
