# One exit handler that communicates costs a Python leaver all its buffered output

- Status: fixed
- Test: `tests/bugs/mpi/elastic/one-exit-handler-that-communicates-costs-a-python-leaver-its-files`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: A leaver exits 0 inside the barrier, with exit handlers run and streams flushed.
- Shows: With fatal errors the leaver's file has 0 of over 20 records, and the status is 0. A line says that clean-up was cut short, but names no file.
- The tester's cause: mpi/src/ending.rs:108 calls C's `exit` from inside mpi-abi/src/leaving/clean_up.py:78. Python's other handlers, both flushes and the delete functions are skipped.
- The tester's remedy: Make each stage of the clean-up run even if an earlier one is cut short.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: the exit goes on with the next handler and the later stages.
