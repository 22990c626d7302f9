# A moved rank's append to a shared scratch file is lost when it leaves the job

- Status: fixed
- Test: `tests/bugs/files/temporary/a-moved-ranks-append-to-a-shared-scratch-file-is-lost-when-it-leaves-the-job`
- Rank: 1 (model-labelled)
- Kind: lost data, with status 0
- Takes: home's nodes share `$TMPDIR`, ranks append to one file there, and one that has moved then leaves the elastic job
- Promise: The old manual's `moving.md` ("The job stops if a rank reads while the copies differ")
- Shows: the rank that stays reads the file without the leaver's line.
- Cause: only the copies of the job's present ranks were compared.
- Found by: a review tester (a model), by reading. A fixer (a model) wrote the script.

## The fix

The shared disk notes each rank that opens its copy elsewhere for writing only, without emptying it, while some copy has bytes. It forgets those once a read finds all copies equal, or the file is replaced.
A reader is stopped if such a rank has left. The first version also counted replacements and empty files, and [stopped ordinary jobs](a-leaver-that-used-an-empty-lock-file-stops-the-job.md).

- Cost: one more round trip for such an open. By reading, a job is also stopped if such an open left the copies equal, as `touch` does, and none read them before the leave.
- Left: [a rewrite](a-moved-ranks-rewrite-of-a-shared-scratch-file-is-lost-when-it-leaves-the-job.md), [a file that both wrote before the move](a-shared-scratch-file-that-two-ranks-wrote-before-a-move-silently-comes-apart.md), and [a change through `O_RDWR`](a-moved-ranks-update-of-a-shared-scratch-file-is-lost-when-it-leaves-the-job.md).
