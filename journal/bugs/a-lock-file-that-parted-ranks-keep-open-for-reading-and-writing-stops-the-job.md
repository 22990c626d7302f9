# A lock file that parted ranks keep open for reading and writing stops the job

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a lock file that all keep open"
- Rank: 3 (model-labelled)
- Kind: the job is stopped, with the cause
- Takes: home's nodes share `$TMPDIR`, one rank has moved, and ranks then open one lock file there with `O_RDWR` and keep it open
- Promise: a moved job runs as if it had not moved
- Shows: after 15 s, "a moved rank is stopped: it used .../lock"
- Cause: twins that a descriptor can read [must take turns](a-lock-file-that-ranks-keep-open-on-a-shared-scratch-disk-stops-the-job.md).
- Regression: yes, against 3256a696, whose copies were locked apart
- Found by: a fixer (a model)

## Why it stayed open

At its `open` such a file looks just like one through which the ranks will exchange data. A cloud rank's keeper sees no `read` or `write`, so letting it pass would turn a stop into wrong answers.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
