# A feed that appends NetCDF records makes a lost node end the job

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `fed-netcdf-3`
- Rank: 2 (model-labelled)
- Kind: the job ends at an ordinary fault
- Takes: a classic NetCDF forcing file that a rank keeps open (NC_SHARE), a feed that appends a record, and a node lost before the next snapshot is safe. The model waits for each record. Needs libnetcdf
- Promise: R1; the old manual's `undo.md`: an open file that has only grown stops nothing
- Shows: "cannot roll back: forcing.nc has been changed by another process while a rank could read it"
- Repeats: 2 of 2; the control passes
- The tester's cause: an append also raises the count of records in bytes 4 to 7, so `Sample::change_to` gives `Other`. 89c3f05e thus misses the format that the user's forcing has
- The tester's idea for a fix: leave that count out of the sample for files that begin with CDF. HDF5 will need more; not tried
- Regression: yes: 3256a696 rolls back, with the right results
- Found by: the review tester of locks, feeds and scratch (a model)

## The fix

The cause was as read. The hash leaves out the count of records of the three classic formats.

An append to a NetCDF-4 file, which is HDF5, rewrites more, and still counts as a change. So does one to a file that is [too large to hash](replay-silently-reads-a-corrected-record-of-a-large-file-that-also-grew.md). A new snapshot follows within seconds, and a node that is lost before it ends the job with the cause.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's does change, so a new snapshot follows. A rollback before that stops and names `--feed`, and with that option it runs. Such a stop is no bug: a job whose replay would be wrong makes the same calls.
