# A Python leaver silently drops the writes of a partly read `imap`

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leaver-silently-drops-the-writes-of-a-partly-read-imap`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leave that is done has left no unwritten file, and a leaver that gives tasks up exits with 1.
- Shows: The tasks of an `imap` write 20 files, and the program has read the first result. The leaver writes 1 file and says nothing, and the job gives 0. The old manual's `elastic.md` does say that the rest is dropped.
- Cause: `is_read_ahead` in crates/library/mpi-abi/src/leaving/clean_up.py takes each `imap` that has been read from for one that loads inputs (read).
- Repeats: 2 of 2 at f3a74ff7; the control is right.
- Fix: A leave is [refused while a pool has tasks](../late-errors-and-steps.md#a-leavers-open-files), unless the job has `--leave-unclosed`.

## A fix that was undone

`8b59f6da` waited for an `imap` whose results were `None`, truth values or names of files. A loader that returns paths [then staged all its inputs](a-python-leaver-stages-every-input-of-an-imap-that-gives-paths.md), and the leave hung. Results do not tell a writer from a loader.
