# A Python leaver with an idle `multiprocessing.Pool` fails the job

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leavers-idle-pool-fails-the-job`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leaver exits with 0, unless it gives tasks up or cannot write its streams out.
- Shows: Each step calls `pool.map`, so no task is left at a barrier. The leaver says that it could not write out all its files, with "handle is closed", and the job gives 1.
- Cause: `find_writers` in crates/library/mpi-abi/src/leaving/clean_up.py takes the pool and its pipes for writers, since they have `close`, `__exit__` and `__del__`.
  `Pool.close` writes to a pipe that has been closed already, and that counts as a loss (read).
- Repeats: 3 of 3 at 816ad26d; the control is right. 953f10fe is right in 2 of 2, so this is a regression.

A fix must not just pass over the error. Python's exit handler terminates a pool, so tasks from `apply_async` are lost, and only this error now shows that.
A larger program with such tasks did not get the error: its leaver wrote at most 2 of 20 records, and the job gave 0 (3 of 3).

A pool no longer counts as a writer, and the leaver waits for its tasks before Python's exit handlers run.
