# A Python leaver's `__del__` publishes a file before it is flushed

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leavers-del-publishes-a-file-before-it-is-flushed`
- Rank: 1 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leave that is done has left no unwritten file.
- Shows: A `with` block writes a file, which a global object compresses in `__del__`. The leaver's archive is empty and its file is gone. The leave and the job give 0.
- Cause: As in [its twin](a-python-leavers-del-closes-a-file-under-its-open-gzip-stream.md), `__del__` runs before the files of `with` blocks are closed (read).
- Repeats: 2 of 2 at f3a74ff7; the control is right. A build from before b0d359bc keeps the whole file, uncompressed, so this is a regression.
- Fix: a `__del__` runs after the streams have been closed, or just before one that its own object holds.
