# A leave stops all ranks until its deadline, and is refused, while only some have started a non-blocking collective call

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leave-stops-the-whole-job-while-a-stop-signal-is-posted`
- Rank: 2 (model-labelled)
- Kind: hang, and a refusal of what worked
- Takes: plain use (workers post `MPI_Ibarrier` early as a stop signal, and rank 0 joins it at the end)
- Regression: yes
- Promise: B1, E9, and the brief's "a resize should finish in seconds"
- Shows: with `--deadline 20` every rank stands in the world barrier for 20 s (30 s by default), and the leave is then refused with "ranks have not gathered in an MPI_Barrier", which is not the cause. No retry can succeed. The release leaves in 0.3 s, and the open call on the broken communicator gives an error.
- Repeats: 3 of 3; the control (the call is posted at the end) is right in 3 of 3, and so is the release with the trigger.
- The tester's cause: crates/library/mpi/src/elastic/barrier.rs, `gather` (read). It waits inside the barrier for `is_in_collective_with(leavers)` to end. A call that some member has not started never can, since that member is in the barrier too.
- The tester's idea for a fix: wait only for calls that all members have started, for instance by putting each communicator's count of started calls in the vote. A call that some have not started can fail on all, as before. At the least, vote against the offer and go on running, and name the open call in the refusal.
- Found by: the tester of the first fixes (a model)

## The fix

The tester's cause held. Once the ranks have voted for a leave, they agree on how many calls all members have started, for each communicator with an open call that holds a leaver (collective/open.rs).
They wait only for those. The others fail after the leave, as in the release.

| Option | Verdict (reasoned) |
|---|---|
| Wait a few seconds, then leave | A slow call that all have started would be parted again |
| Vote against the offer | The program could never shrink |
| Put the counts in the vote | Its size is fixed, and ranks know different communicators |

Cost: one allreduce on the world for each leave, and one more for each such communicator and manner of call.
Persistent starts are counted by communicator, so ranks that have each started a different request still wait for the deadline. So does a call that only a spawned world has yet to start.
