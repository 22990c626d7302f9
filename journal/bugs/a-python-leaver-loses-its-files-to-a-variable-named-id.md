# A Python leaver loses its buffered files if the program has a global named like a built-in, such as `id`

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leaver-loses-its-files-to-a-variable-named-id`
- Rank: 1 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leaver exits with 0, with its exit handlers run and its streams flushed.
- Shows: The program says `id = world.Get_rank()`. The clean-up ends in `TypeError: 'int' object is not callable`, the leaver's file is empty, and the job gives 1.
- Cause: `run_last` runs mpi-abi/src/leaving/clean_up.py among the globals of `__main__`, where the program's names hide the built-ins that it uses: `id`, `map`, `set`, `type`, `sum`, `max`, `range` and others (proved by the traceback).
- Repeats: 3 of 3 at 85f2a334; the control is right. It does not show at 953f10fe.
- Fix: The clean-up runs in a module of its own.
