# A Python leaver with a temporary SQLite table fails the job

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leaver-with-a-temporary-sqlite-table-fails-the-job`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leaver exits with 0, unless it cannot write its results out.
- Shows: A program opens a database for reading only, and puts keys in a temporary table. It has no reason to commit. `leave` and the job give 1. So they do if it reads inside `begin`, or if another thread has a cache in `:memory:`.
- Cause: `commit_databases` in mpi-abi/src/leaving/python/databases.py takes `in_transaction` for unwritten rows of a file. `is_in_memory` raises an error for another thread's connection, which counts as a loss too (read).
- Repeats: 2 of 2 at 2a7cea20, and 1 of 1 for each other kind; the control is right. The build from before 8b59f6da is right for all three, so this is a regression.

## The fix

`8b59f6da` was undone.
