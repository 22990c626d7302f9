# After the upgrade, a job that 953f10fe kept hangs in a reduction with the children that it spawns

- Status: fixed
- Test: `tests/bugs/sites/upgrades/a-job-that-the-last-release-kept-hangs-in-a-reduction-with-its-new-children`
- Rank: 3 (model-labelled)
- Group: old-library
- Found by: a tester (a model)
- Promise: CHANGELOG.md: "Jobs that 953f10fe has kept can be resumed". The old manual's `mpi-support.md`: all of MPI 4.0 works.
- Shows: The resumed job spawns two children and merges with them. An `MPI_Allreduce` of 32 KiB with the program's own operation never returns. In another trial `MPI_Win_allocate_shared` on the merged communicator aborted the job: "the ranks' counts in this allgather do not match". It needs 953f10fe in `$OLD`.
- Cause: The parents have the old library and the children the new one, and what ranks say to each other has changed. `Prepared` now gives a program's operation whole vectors, and `Memory::share` and `await_one_node` gather two words for one (read). `PROTOCOLS` lets protocol 6 run because what daemons say to ranks is unchanged, and nothing keeps the two libraries apart.
- Repeats: 2 of 2 at ed0d58b5, and the control is right.

## The fix

[Such a job is refused](a-job-of-protocol-6-runs-on-with-its-old-library.md). This script now holds the same claim for jobs that 6ecf0dcb kept.
