# A rank's own named pipe in the job's directory fails the job once the rank has moved

- Status: fixed
- Test: `tests/bugs/files/temporary/a-ranks-own-named-pipe-fails-the-job-after-a-move`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A running job grows and shrinks with no change to its code. The old manual's `files.md` allows only the pipes that the node made, but a documented difference is not a fix.
- The tester's cause: `admit_to_special` in crates/state/files/src/remote/special.rs admits only the pipes that this node's mount has made. That a rank made one does not travel with the rank (read).
- The tester's idea for a fix: carry the named pipes that a rank or its commands have made in its image, and admit them on its new node. Fail the job only if another node opens the same one.
- Shows: a rank makes a pipe at its start, and compresses each output through it with `gzip <pipe`. Both ends are always its own commands. The move to a cloud is done, the next open gets EACCES, that output is missing, and the job ends with 1. The same pipe in $TMPDIR works.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 also ends with 1.

## The fix

- Cause: As the tester read it.
- Fix: The rank's ledger, which travels with it, lists each named pipe outside the temporary directories that it or a command has made, and each end that they have opened. Before a mount refuses a pipe it reads the caller's ledger, and admits one that has all three records.
- Cost: One `fcntl` for each `open` outside the temporary directories, and three records for each such pipe, which stay until the job ends.
- Other tests: `kinds::a_pipe_that_a_rank_has_made_for_others_fails_the_job_after_a_move`.

| Way | Why not |
|---|---|
| Admit the first node that opens a pipe that was made during the job | If the other end is a rank at home, which home's console does not see, the failure by name becomes a hang |
| Admit it once both ends are opened on one node | A reader may wait for minutes for its writer, so the refusal would have to come by a timer |
| Admit whatever the rank has made | A rank that polls a pipe for the user's commands would silently get none |
| Admit whatever it has opened at both ends | Each user of a script's pipe of tokens does that |

## What remains

A pipe that was not yet used at both ends before the move, that was renamed, or that a statically linked command made, still fails the job by name. A neighbour that uses the pipe too [is tied to the rank](a-move-parts-a-rank-from-the-neighbour-that-uses-its-named-pipe.md).
Any other process [waits for a partner that has gone](a-process-at-home-waits-for-good-at-a-moved-ranks-named-pipe.md).
