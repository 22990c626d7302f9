# `run --detach` fails though its job runs, so a retry runs the job twice

- Status: fixed
- Test: `tests/bugs/operations/jobs/run-detach-fails-though-its-job-runs-so-a-retry-runs-it-twice`
- Rank: 1 (model-labelled)
- Group: answers
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: `run --detach` stores all input, prints the name and exits 0 once the job runs; the job outlives that machine.
- Shows: The registrars go just after logging the job. `run --detach` exits with 1 and "no leading registrar answered", exactly as when nothing began, and prints no name. The job runs. The retry gets a suffix, and both write the same file.
- The tester's cause: console/src/detach.rs:96 passes `NoLeader` on, though it has the job's id. A `Create` that times out is as ambiguous (read).
- The tester's remedy: Once a creation may be logged, print the name and exit with 0 or 4.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. `run` itself creates the job for the console, so it now keeps that answer, and asks no registrar again. Once it has one, it prints the name, keeps the spool, and exits with 4 if the console does not report.
A `Create` that times out is no such case: the console then admits no node, so no rank starts.
