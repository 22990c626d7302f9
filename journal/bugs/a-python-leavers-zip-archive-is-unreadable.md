# A Python leaver's open `ZipFile` is left unreadable, and everything reports success

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leavers-zip-archive-is-unreadable`
- Rank: 1 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: A leaver exits 0 inside the barrier, with exit handlers run and streams flushed.
- Shows: The leaver's `with ZipFile(...)` has no directory, so 0 of 20 records can be read; `leave` and `run` give 0, with no warning.
- The tester's cause: mpi-abi/src/leaving/clean_up.py:33 closes only `io` objects, here the file beneath the archive. No `with` block ends and no finaliser runs.
- The tester's remedy: Leave through the interpreter's own unwinding, or run the open `with` blocks' exits. At least name the files that were cut short.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: an object that holds an open stream, and is meant to be closed, is closed before it.
