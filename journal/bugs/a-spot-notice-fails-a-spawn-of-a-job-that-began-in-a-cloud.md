# A spot notice fails the next spawn of a job that began only in a cloud

- Status: fixed
- Test: `tests/bugs/mpi/spawn/a-spot-notice-fails-a-spawn-of-a-job-that-began-in-a-cloud`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: plain use
- Promise: O13, O11, B1
- Shows: a job that was started on east's only node spawns a helper every half second, and the node gets its notice. Expected the ranks to go home and the job to go on. Got "a job that was given only clouds may not spawn at home", and the job's end.
- Repeats: 1 of 1; the control (`shrink` first) is right.
- Found by: a fixer (a model), trying what [the first fix](a-spot-notice-fails-a-spawn-and-ends-the-job.md) had left

## The fix

- Cause: that fix sends the children home before the drain moves their parent, and home [turns them away](cloud-rank-spawns-a-shell-at-home.md) until the job has a rank there.
- Fix: while the job has no rank at home, such a spawn waits for the drain's move, for up to 30 s until that begins.
- Not taken: letting home accept them. A cloud can drain itself.
- Cost: if no move comes, the first such spawn starts, or fails, 30 s later.
