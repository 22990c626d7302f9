# A Python leaver commits half of an SQLite transaction

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leaver-commits-half-of-an-sqlite-transaction`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: No code after the barrier runs, and a leaver that leaves its results unwritten exits with 1. SQLite commits a `with` block only if all of it has run.
- Shows: One `with` block deletes the old rows, runs the steps, and adds the new rows. The leaver commits the deletion alone. Its database has neither state, while `leave` and the job give 0 and say nothing. The manual says that open blocks are committed, but no run of the program itself could leave this state.
- Cause: `commit_databases` in mpi-abi/src/leaving/python/databases.py commits a block whose code after the loop has not run (read). Exiting with 1 and committing nothing would also satisfy [the earlier bug's](a-python-leaver-silently-loses-the-rows-of-its-sqlite-with-block.md) script.
- Repeats: 2 of 2 at 2a7cea20; the control is right. The build from before 8b59f6da keeps the old row, so this is a regression.

## The fix

`8b59f6da` was undone.
