# Jobs that wait for one name are refused when it comes free

- Status: fixed
- Test: `tests/bugs/operations/jobs/jobs-that-wait-for-one-name-are-refused-when-it-comes-free`
- Rank: 3 (model-labelled)
- Kind: a job fails to start, with a clear message
- Takes: several `run --name model --wait 60` that wait together
- Promise: `--wait` waits for a job's name (0cd1d00c)
- Shows: of four waiters only 3, or 1, ran. The others ended at once with `a job named "model" is running`, with most of their wait left
- Repeats: 2 of 2; it is a race. The control is right in 1 of 1
- The tester's cause: `place` (cli/src/run/mod.rs) waits for the name, but `create` does not go back to waiting if another job took it meanwhile (read)
- The tester's idea for a fix: on `name_taken` from `create`, wait and place again while `--wait` lasts
- Regression: no. 3256a696 does not wait for a name at all
- Found by: the review tester (a model)

## Fix

The tester's cause was right. A job that loses the race asks again while its `--wait` lasts. It keeps the nodes that it had chosen.
