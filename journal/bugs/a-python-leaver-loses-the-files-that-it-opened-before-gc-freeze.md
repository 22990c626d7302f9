# A Python leaver silently loses the files that it opened before `gc.freeze()`

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leaver-loses-the-files-that-it-opened-before-gc-freeze`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leaver exits with 0, with its streams flushed.
- Shows: The leaver's file is empty, nothing is said, and the job gives 0.
- Cause: `find_writers` in mpi-abi/src/leaving/clean_up.py uses `gc.get_objects()`, which leaves frozen objects out (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.
- Fix: The clean-up begins with `gc.unfreeze()`.
