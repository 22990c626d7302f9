# `run --detach` fails though its job runs, so a retry runs the job twice

- Status: open
- Test: `tests/bugs/control/run-detach-fails-though-its-job-runs-so-a-retry-runs-it-twice`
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
