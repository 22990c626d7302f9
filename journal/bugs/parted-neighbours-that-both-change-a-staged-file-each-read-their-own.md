# Parted neighbours that have both opened a staged file for writing each read their own

- Status: open
- Test: `tests/bugs/moves/parted-neighbours-that-both-change-a-staged-file-each-read-their-own`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: a move, and two ranks of one node that open a job script's file for writing before either changes it
- Promise: docs/moving.md ("all ranks there are checked against what they would have found had nobody moved")
- Shows: the second rank changes the file. The first opens it again, and reads the old bytes, with status 0.
- Cause: (read) an open for writing passes if the other's copy has the same version, since Fortran opens its inputs so. Each rank is then the writer of its copy, and a writer does not ask.
- Regression: no. On 3256a696 the script also reads the old bytes, with status 0.
- Found by: a fixer (a model)

## Why it is open

No fix was tried. Making such files [twins](ranks-that-stage-one-input-on-a-shared-scratch-disk-stop-the-job.md) would stop Fortran ranks that keep one input open.
To try next: mark the name on both nodes, and compare versions at each later use. That would not cover the descriptors that are open already.
