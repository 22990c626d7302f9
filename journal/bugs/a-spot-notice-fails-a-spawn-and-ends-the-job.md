# A spot notice, or `drain`, makes the next spawn fail, and so ends the job that it was to save

- Status: fixed
- Test: `tests/bugs/mpi/spawn/a-spot-notice-fails-a-spawn-and-ends-the-job`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: plain use
- Promise: O13, O11, B1 (the old manual's `nodes.md`: the console "gathers warnings ... and then makes one resize"; the old manual's `elastic.md`: "A resize and a spawn take turns")
- Shows: a fixed-size job has burst into a cloud, and spawns a helper every half second with no `domain` key. The job's nodes there get their notices (`drain --self`). Expected the ranks to go home and the job to go on, as with `shrink`. Got "MPI_Comm_spawn: Spawn failed: domain east has no node for this job" and status 42, with no rollback, although a snapshot is safe and home has room. `causeway drain east-0` does the same if that is the job's only node there.
- Repeats: 3 of 3, and 1 of 1 with `drain`; the control (`shrink`) is right 2 of 2.
- The tester's cause: crates/control/membership/src/coordinator/spawn.rs, `begin_spawn` (read). The mark takes the nodes out of `usable` at once, and the move comes 1.5 to 5 s later. A spawn in between still has its parent's domain as its default, finds no candidate, and is refused for good.
- The tester's idea for a fix: let a spawn with no `domain` key go home when its parent's domain has no open node (waiting for the move would also do, if the move can be refused without leaving the spawn stuck). Only refuse when no node can come.
- Found by: the core tester (a model)
- Regression: no. Release 0.4.0 and 3256a69 have it.

## The fix

- Cause: as the tester read.
- Fix: if the parent's node is drained and its domain has no other for the job, children with no `domain` key start at home.
- Not taken: waiting for the move, which may be refused, and would leave the spawn stuck.
- What remains (read): a spawn that names the drained cloud fails at once, with the cause. A job that began only in clouds [needed more](a-spot-notice-fails-a-spawn-of-a-job-that-began-in-a-cloud.md).
