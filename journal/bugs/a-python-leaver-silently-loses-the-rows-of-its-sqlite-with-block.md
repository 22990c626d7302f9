# A Python leaver silently loses the rows of its SQLite `with` block

- Status: fixed
- Test: `tests/bugs/clients/a-python-leaver-silently-loses-the-rows-of-its-sqlite-with-block`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leaver closes other libraries' files that are compiled or in a `with` block. One that cannot write its results out exits with 1.
- Shows: A loop inside `with sqlite3.connect(...)` adds a row in each step. A rank that returns has all ten. A leaver has none, and leaves a hot journal, while `leave` and the job give 0 and say nothing. The manual's "no code after the barrier runs" may be read to cover the block's commit.
- Cause: `find_handles` in mpi-abi/src/leaving/clean_up.py passes over the standard library, and calls only `close`, which would not commit either (read). A connection shows its loss by `in_transaction`.
- Repeats: 3 of 3 at 40c9f99f; the control is right.
- Fix: The leaver commits a connection whose `with` block is open, if no other Python thread runs, whose block it might be. Any other open transaction on a file may be half done, so the leaver names it and exits with 1.
