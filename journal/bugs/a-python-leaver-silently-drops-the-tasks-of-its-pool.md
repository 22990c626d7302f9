# A Python leaver silently drops the tasks that its `multiprocessing.Pool` has accepted

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leaver-silently-drops-the-tasks-of-its-pool`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leaver waits for Python's executors, names a process that it gives up, and exits with 1 if it gives tasks up. The manual does not name pools, and `sys.exit` would drop their tasks too.
- Shows: Hardly any of the leaver's 20 records exist. `leave` and the job give 0.
- Cause: The exit handler of `multiprocessing` terminates the pool. Its threads are daemons, and `owes_work` in crates/library/mpi-abi/src/leaving/clean_up.py knows only `concurrent.futures` (read).
  Without the call of `gc.collect`, [another bug](a-python-leavers-idle-pool-fails-the-job.md) fails this job instead.
- Repeats: 3 of 3 at 816ad26d; the control is right. It shows at 953f10fe too, where it was tried without that call.
- Fix: The leaver waits for each pool's tasks before Python's exit handlers run. If none ends in 60 idle or 600 busy seconds, it gives them up and exits with 1.
