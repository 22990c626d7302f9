# The death of a rank inside a wrapper script is not noticed until the script ends

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-rank-that-dies-inside-a-wrapper-goes-unnoticed`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: E12 (the old manual's `commands.md` allows a wrapper that does not `exec`, and calls the process that calls `MPI_Init` the rank)
- Shows: each rank runs as `./model; long-epilogue`, and rank 1's model is killed. Expected the survivor's receive to fail within 5 s. Got nothing until the epilogue ended; one that waits for the other ranks would hang the job for good.
- Repeats: 3 of 3; the control (an empty epilogue) is right 3 of 3.
- The tester's cause: crates/daemons/agent/src/job/process.rs:101, `Process::exit` (read). A death needs the exit of the keeper's child, which is the script. The agent sees the rank's connection close (rank.rs, `converse`) and knows its pid (`Tag::holder`), but takes that for a reconnection.
- The tester's idea for a fix: watch the holder with a pidfd, and report a death when it has gone before `Finalizing` or `Drained`. A fixed-size job waits in the same way.
- Found by: the elastic tester (a model)

## The fix

The agent watches a wrapped rank by pidfd. If it ends unfinalised and its wrapper is still there 2 s later, the wrapper is killed and the rank counts as having skipped `MPI_Finalize`. Only the wrapper knows the real status, hence the grace.
