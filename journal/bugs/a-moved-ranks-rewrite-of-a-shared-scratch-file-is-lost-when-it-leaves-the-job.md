# A moved rank's rewrite of a shared scratch file is lost when it leaves the job

- Status: fixed
- Test: `tests/bugs/files/temporary/a-moved-ranks-rewrite-of-a-shared-scratch-file-is-lost-when-it-leaves-the-job`
- Rank: 2 (model-labelled)
- Kind: lost data, with status 0
- Takes: home's nodes share `$TMPDIR`, a moved rank overwrites a common file there with other bytes and leaves the elastic job, and another then reads the file
- Promise: The old manual's `moving.md` ("The job stops if a rank reads while the copies differ")
- Shows: the reader gets the old bytes. By reading, the same holds for a rename onto the file, and for an append while all copies are empty.
- Cause: a leaver's copy goes with it, and the shared disk [knows only of appends](a-moved-ranks-append-to-a-shared-scratch-file-is-lost-when-it-leaves-the-job.md).
- Found by: a fixer (a model)

## Why it stayed open

9e196426 counted each such call as a change. That [stopped jobs that only staged an input or took a lock](a-leaver-that-used-an-empty-lock-file-stops-the-job.md), which is far more common, so it was undone.
To try next: compare the copies before the leave is done.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
