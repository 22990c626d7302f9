# A second reading of the replaced tests of endings

By a tester (a model) who wrote none of the changes. It read each diff since 953f10fe, and ran none of these tests.

| Test | Change | Verdict |
|---|---|---|
| `no_process_outlives_an_interrupted_job_or_a_closed_pipe` | Waits a second before the second `SIGTERM` | As strict. Merging like interrupts within a second was decided |
| `independent/judge/endings.py`, lost input | An elastic job with input whose first rank dies gives 1, where it gave 0 | As strict: one status is allowed, and the cause must be said. It also demands 1 if all input had been used, a cost that [Closing a job](closing-a-job.md) records |
| The same, a lost node | 1 may replace the program's failure status if a struck node is named | Weaker. A loss is to outrank that status, but the judge allows both, and does not ask whether the node had unsettled work. It admits no false 0. No run has reached either new branch |
| `a_cloud_that_shares_a_store_but_not_its_annex...` | The two directories swap roles | As strict. It still demands an annex, success and both link counts |
| `a_pipe_that_a_rank_has_made...` | 75 and advice to resume, where it had 1 | As strict, since a guard's stop now keeps the job. It does not try the advice |
| Simulator, `keeping.rs` | Two excuses are gone, and a shelf may have more holders | Stricter. Every holder of the snapshot must still be listed, and a finished job must have status 0 |
| Simulator, `timelines.rs` | Falling back to an older snapshot is judged, and new faults count as causes | Stricter in what it judges, but weaker in one excuse: see below |
| `a-job-is-lost-at-some-stage-of-an-allocation` | Its stop flag is a feed, and its kill waits for the agent | It is new, and its assertions stand. The feed makes it weaker: see below |
| `mpi/programs/leaver.c` | Polls for class 111 with a send to `MPI_PROC_NULL`, where it used `MPI_Iprobe` | As strict, given the decision that only blocking sends and barriers give late errors. It adds that the probe succeeds |

Gaps:

- `timelines.rs` now lets a running job lose its last snapshot if `has_abandoned` is set. That flag covers all jobs and nodes, and is never cleared. It should excuse only a step back to home's copy, in the job concerned.
  `has_failed_console` likewise excuses any later failure of its job, though `keeping.rs` still demands that the job is kept.
- Without the feed, the Slurm table failed in 1 of 3 runs: the replay's guard stopped a job that was 20 steps past its point of loss. Its author did not examine that. It may be a bug, which the feed now hides.
  The wait for the agent also rests on a guessed cause.

`counts-that-differ-hang-a-long-broadcast-with-no-error` is unchanged and open, so it is not judged here.

What has been [made strict again](replaced-tests-made-strict.md) has a page of its own.
