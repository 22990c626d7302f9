# A Python leaver silently drops the writes of a partly read `imap`

- Status: fixed
- Test: `tests/bugs/clients/a-python-leaver-silently-drops-the-writes-of-a-partly-read-imap`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leave that is done has left no unwritten file, and a leaver that gives tasks up exits with 1.
- Shows: The tasks of an `imap` write 20 files, and the program has read the first result. The leaver writes 1 file and says nothing, and the job gives 0.
- Cause: `is_read_ahead` in crates/library/mpi-abi/src/leaving/clean_up.py takes each `imap` that has been read from for one that loads inputs (read).
- Repeats: 2 of 2 at f3a74ff7; the control is right.
- Fix: The newest unread result tells what the tasks are for. `None`, a truth value or the name of a file is no input, so the leaver waits for the rest. If no result is at hand it waits for one. It says when it drops an `imap`.
- Cost: A leaver that reads ahead waits for one more task, or for 60 s if that task is idle.

Tasks that write and also give data [are still dropped](a-python-leaver-drops-the-writes-of-a-partly-read-imap-that-gives-numbers.md).
