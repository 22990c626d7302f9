# A Python leaver hangs for a thread that waits at a named pipe

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leaver-hangs-for-a-thread-at-a-named-pipe`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: Python gives up on an idle thread after 5 s, and the leaver writes its streams out.
- Shows: A thread waits for commands in `open` of a named pipe. The leave and the job never end, and the file is empty.
- Cause: clean_up.py takes any `open` for a slow disk, and waits with no limit (read).
- Repeats: 3 of 3 in a build with afb50396; the control is right. A build from before that series is right, as is 953f10fe.
- Fix: A thread that opens a FIFO is idle. The path is read from its memory.
