# A Python leaver silently loses what it wrote to `io.BufferedWriter(gzip.open(...))`

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leaver-closes-a-gzip-file-before-its-buffer`
- Rank: 1 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: A leaver exits 0 inside the barrier, with exit handlers run and streams flushed.
- Shows: The file is valid gzip with 0 of 20 records; `leave` and `run` give 0.
- The tester's cause: mpi-abi/src/leaving/clean_up.py:13 guesses the order of streams from their types. It closes the `GzipFile` first. The buffer above it then counts as closed, and is skipped.
- The tester's remedy: Order streams by which refers to which, and flush all of them before closing any.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: a stream is closed after all that refer to it.
