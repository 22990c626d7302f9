# A Python leaver silently drops all the writes that its `ThreadPoolExecutor` has accepted

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leaver-drops-the-work-of-its-output-threads`
- Rank: 1 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: A leaver exits 0 inside the barrier, with exit handlers run and streams flushed.
- Shows: Hardly any of the leaver's 20 records exist; `leave` and `run` give 0. Python's own exit writes all 20.
- The tester's cause: mpi-abi/src/leaving/clean_up.py:78 runs only `atexit`'s list. Executors register their exit handlers with `threading`, whose shutdown also joins all non-daemon threads.
- The tester's remedy: Follow the interpreter's order: `threading`'s handlers, then the bounded join of each non-daemon thread, then `atexit`.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: `threading`'s handlers run first, and non-daemon threads are awaited while they work or a queue shrinks.
