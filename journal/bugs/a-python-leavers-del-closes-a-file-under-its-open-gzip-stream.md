# A Python leaver's `__del__` closes a file under its open gzip stream

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leavers-del-closes-a-file-under-its-open-gzip-stream`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leaver writes its open files out.
- Shows: A global object closes its file in `__del__`, and a `with` block writes into that file through gzip. The leaver's file has no record, and the job gives 1.
- Cause: `find_all` in crates/library/mpi-abi/src/leaving/clean_up.py puts each `__del__` before the streams. Python ends the `with` blocks first (read).
- Repeats: 2 of 2 at f3a74ff7; the control is right. A build from before b0d359bc is right, so this is a regression.

A `__del__` that waits for a command, whose input a `with` block would have closed, hangs the leave and the job (1 of 1).
- Fix: a `__del__` runs after the streams have been closed, or just before one that its own object holds.
