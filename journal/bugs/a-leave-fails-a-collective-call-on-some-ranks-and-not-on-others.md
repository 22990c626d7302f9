# A planned leave fails a non-blocking collective call on some ranks, and it succeeds on others

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leave-fails-a-collective-call-on-some-ranks-and-not-on-others`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: plain use (a collective call that is started in one step and waited for in the next)
- Promise: B4 (a collective call completes within one epoch), E10 (the old manual's `elastic.md`: calls on a communicator that lost a member "fail on all the others"; only a death may part them)
- Shows: all five ranks start an `MPI_Iscatter`, enter the barrier, and wait after it. Rank 2, at home beside the root, leaves. Of the survivors one gets success and three get `MPI_ERR_PROC_ABORTED`, with no fault, though the data between the root and east needs no leaver. Ranks that repeat a failed call then disagree, and by the manual the default handler ends the job. An `MPI_Ibcast` was parted in 1 of 7 runs.
- Repeats: 4 of 4; the control (the wait is before the barrier) is right in 2 of 2.
- The tester's cause: crates/library/mpi/src/elastic/barrier.rs, `gather`, reports a rank as gathered whatever collective calls it has open, and the leave's epoch then fails those that have not ended yet (elastic/mod.rs, `adopt`; collective/execute.rs, `proceed`) (read).
- The tester's idea for a fix: vote against the offer, or stay ungathered, while this rank has a collective call open that holds a leaver. Every rank drives progress in the barrier, so calls that all have started do end.
- Found by: the core tester (a model)

## The fix

A rank says that it has gathered only when it has no collective call open that holds a leaver. All ranks drive progress in the barrier, so a call that all have started ends, and succeeds everywhere.
Voting against the offer would never release a program that has such a call open at every barrier. Cost: a call that only some ranks have started holds the job in the barrier until the leave is refused.
That cost was [a bug of its own](a-leave-stops-the-whole-job-while-a-stop-signal-is-posted.md), and is gone.
