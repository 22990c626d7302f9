# A moved rank's append to a shared scratch file is lost when it leaves the job

- Status: fixed
- Test: `tests/bugs/moves/a-moved-ranks-append-to-a-shared-scratch-file-is-lost-when-it-leaves-the-job`
- Rank: 1 (model-labelled)
- Kind: lost data, with status 0
- Takes: home's nodes share `$TMPDIR`, ranks append to one file there, and one that has moved then leaves the elastic job
- Promise: docs/moving.md ("The job stops if a rank reads while the copies differ")
- Shows: the rank that stays reads the file without the leaver's line.
- Cause: only the copies of the job's present ranks were compared.
- Found by: a review tester (a model), by reading. A fixer (a model) wrote the script.

## The fix

The shared disk notes each rank that replaces its copy elsewhere, or opens it for writing only. It forgets those once a read finds all copies equal, or the file is replaced.
A reader is stopped if such a rank has left.

- Cost: one more round trip for such an open. A job is also stopped if all its ranks staged equal bytes, and none read them before the leave.
- Left: [a change through `O_RDWR`](a-moved-ranks-update-of-a-shared-scratch-file-is-lost-when-it-leaves-the-job.md).
