# A Python leaver silently loses the rows of its SQLite `with` block

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leaver-silently-loses-the-rows-of-its-sqlite-with-block`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leaver closes other libraries' files that are compiled or in a `with` block. One that cannot write its results out exits with 1.
- Shows: A loop inside `with sqlite3.connect(...)` adds a row in each step. A rank that returns has all ten. A leaver has none, and leaves a hot journal, while `leave` and the job give 0 and say nothing. The manual's "no code after the barrier runs" may be read to cover the block's commit.
- Cause: `find_handles` in mpi-abi/src/leaving/clean_up.py passes over the standard library, and calls only `close`, which would not commit either (read). A connection shows its loss by `in_transaction`.
- Repeats: 3 of 3 at 40c9f99f; the control is right.
- Fix: A leave is [refused while a file is open for writing](../late-errors-and-steps.md#a-leavers-open-files), unless the job has `--leave-unclosed`.

## A fix that was undone

`8b59f6da` committed open `with` blocks, and failed a leaver that had any other transaction open. That [committed half of a transaction](a-python-leaver-commits-half-of-an-sqlite-transaction.md), which destroyed older rows, and [failed a job that only read](a-python-leaver-with-a-temporary-sqlite-table-fails-the-job.md). Both are worse than a transaction that is rolled back.
