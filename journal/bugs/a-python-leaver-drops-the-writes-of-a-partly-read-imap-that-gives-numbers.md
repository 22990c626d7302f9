# A Python leaver drops the writes of a partly read `imap` that gives numbers

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leaver-drops-the-writes-of-a-partly-read-imap-that-gives-numbers`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a fixer (a model), as what is left of [a wider bug](a-python-leaver-silently-drops-the-writes-of-a-partly-read-imap.md)
- Promise: A leave that is done has left no unwritten file, and a leaver that gives tasks up exits with 1.
- Shows: Each task writes a file and gives its number, and the program has read the first. The leaver writes 5 or 6 of 20 files. It says that it has dropped the rest, but the job gives 0.
- Cause: By its results, this `imap` looks like [one that reads ahead](a-python-leaver-that-reads-ahead-with-imap-fails-the-job.md).
- Fix: A leave is [refused while a pool has tasks](../late-errors-and-steps.md#a-leavers-open-files), unless the job has `--leave-unclosed`.

## Why it stayed open

These ways were weighed, and none was built.

| Way | Against it |
|---|---|
| Wait for every `imap` | The leaver would load all the inputs of the run into memory, which takes 42 minutes in the other test |
| Drop only one over which a `for` loop runs | The same, for a loop that calls `next`. Python does not show a running frame's stack |
| Look at the workers' `write_bytes` in `/proc` | It counts only pages that wait for a disk, and a pool may also have other tasks that write |
| Look at their `wchar` | It counts printed lines, and the results that a process sends |

The fix that this page speaks of, `8b59f6da`, [was undone](a-python-leaver-silently-drops-the-writes-of-a-partly-read-imap.md#a-fix-that-was-undone), so the leaver again says nothing.
