# A steady feed into a NetCDF-4 file keeps its job from rolling back

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `fed-netcdf-4`
- Rank: 2 (model-labelled)
- Kind: the job ends with the cause where it could go on. Nothing is lost
- Takes: a feed that appends every few seconds to an open NetCDF-4 file, with HDF5's locks off, or to an open file of over 4 GiB, and a lost node
- Promise: R1
- Shows: status 1, since the file "has been changed by another process"
- Regression: yes: 3256a696, which checks no input, is right (1 of 1)
- Found by: the fixer of a replay's inputs (a model)

## So far

[Hashing the fed file](a-steady-feed-into-a-huge-open-file-keeps-its-job-from-rolling-back.md) does not help. The script's append left the file at 12,336 bytes and changed 7 of them in three places, two bytes being the new value inside the last chunk.
So by its bytes it is no append, and looks like [a corrected record](replay-silently-reads-a-corrected-record-of-a-large-file-that-also-grew.md).

| Option | Verdict |
|---|---|
| Pass over fixed bytes, as for a classic file | The places depend on the file's objects and chunks |
| Compare the old records | Needs a reader of HDF5 and its filters in the console |
| Let any change to an HDF5 file pass | A corrected record would give a wrong answer with status 0 |

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's does change, so a new snapshot follows. A rollback before that stops and names `--feed`, and with that option it runs. Such a stop is no bug: a job whose replay would be wrong makes the same calls.
