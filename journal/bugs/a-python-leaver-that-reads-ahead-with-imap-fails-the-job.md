# A Python leaver that reads ahead with `imap` fails the job

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leaver-that-reads-ahead-with-imap-fails-the-job`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leaver exits with 0, and gives a pool up only if that ends no task in time.
- Shows: Each step takes one input from `ThreadPool.imap`, which loads one every 50 ms. After 60 s the leaver says that the pool had not finished its tasks, and the job gives 1. A pool of processes fares alike.
- Cause: `drain_pool` in crates/library/mpi-abi/src/leaving/clean_up.py counts an `imap` as one task, however many of its parts end. It also waits for results that nobody will read (read).
- Repeats: 2 of 2 at 4cda1def; the control is right. 816ad26d is right in 2 of 2, so this is a regression.
- Fix: An `imap` that the program has begun to read is not waited for. Each part that ends counts as progress. A pool that was given up is looked at again after the program's exit handlers.
- Not built: waiting only after those handlers, which may close what the tasks write to. So a task that a handler stops delays the leaver by 60 s.

A `ThreadPool` whose task runs until an exit handler stops it fails the job in the same way, since the wait comes before those handlers (1 of 1).
