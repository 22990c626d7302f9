# A moved rank's update of a shared scratch file is lost when it leaves the job

- Status: fixed
- Test: `tests/bugs/files/temporary/a-moved-ranks-update-of-a-shared-scratch-file-is-lost-when-it-leaves-the-job`
- Rank: 2 (model-labelled)
- Kind: lost data, with status 0
- Takes: home's nodes share `$TMPDIR`, a moved rank changes a file there through `O_RDWR` and leaves the elastic job, and another then reads the file
- Promise: The old manual's `moving.md` ("The job stops if a rank reads while the copies differ")
- Shows: the reader gets the old bytes. By reading, the same holds for a file that the leaver alone has written, in any mode.
- Cause: a leaver's copy goes with it, and the shared disk [knows only of certain changes](a-moved-ranks-append-to-a-shared-scratch-file-is-lost-when-it-leaves-the-job.md).
- Found by: a fixer (a model)

## Why it stayed open

To count each `O_RDWR` open as a change would stop every Fortran job that reads a staged input after a leave.
To try next: have a leaver's agent tell the shared disk its versions, before the leave is done.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
