# A cut makes a Python leaver drop its writer's queue, and the job succeeds

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-cut-makes-a-python-leaver-drop-its-writers-queue`
- Rank: 1 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leaver waits for Python's executors, and gives up only on one that is idle. A cut-off domain is awaited without limit, and the job goes on once the fault ends.
- Shows: The executor waits for home in a file call during a cut of 12 s. The leaver calls it idle and exits. About 9 of 40 files are written, and the job gives 0.
- Cause: `wait_while_working` in mpi-abi/src/leaving/clean_up.py takes 5 s without processor time for idleness, also in a cut and with work queued, and giving up does not count as a loss (read). A task that waits for a command would fare alike.
- Repeats: 3 of 3 at 85f2a334; the control is right. It could not be tried at 953f10fe.
- Fix: Time in a call on a file, as `/proc` shows it, counts neither as idle nor against a limit. An idle executor that has tasks queued, or waits for a command, gets 60 s, and giving it up gives status 1. The script no longer leaves the cloud's rank a `PYTHONPATH` that is not served.
