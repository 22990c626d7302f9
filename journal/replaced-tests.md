# A second reading of six replaced tests

By a tester (a model) who wrote none of the changes. It read the diffs and pages, and ran none of the tests.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `a-paused-home-nodes-lock-blocks-the-replay` | Yes. It demanded progress while a paused process held the lock. Only replacing the inode gives that, which loses outsiders' writes | On answers, yes: same files, same status, no `BlockingIOError`. On progress it is weaker, of necessity: the script ends the fault, but only once `run` has named the node and its files. A silent wait fails. Accepted |
| `a-paused-home-node-keeps-a-lock-file-from-the-replay` | Yes, for that reason. It also passed a job that failed in any other way | Stricter on status, and weaker on progress in the same way. Accepted |
| `one-lossy-relay-stalls-messages-for-seconds-where-udp-is-blocked` | Too lax: it forgave one stall of any length, and one under way at its end | Stricter: it only adds conditions. Accepted |
| `a_movers_old_neighbour_sends_nothing...` | Its set-up was. If the first snapshot voids east's vote, the move is rightly refused and no commit is hidden | Yes. Assertions, times and the five tries are unchanged, and it still fails if it never hides a commit. Accepted |
| `a_drain_or_stop_covers_an_agent...` | Yes. It demanded that undraining one id remove another's mark, which is the namesake bug | Stricter: it checks the refusal, that the mark stays, and that naming both removes it. Accepted |
| `an_agent_that_returns_with_an_empty_or_old_disk...` | Yes. It demanded a refusal that breaks E17 | Stricter: the move must succeed, the job progress, and the rank come back. Accepted |

Gaps, none of which blocks the change:

- In both lock scripts a silent wait ends as "could not try" (2), and should be "wrong" (1). A rollback that waits for an operator is a cost in availability.
- The lossy script ignores steps that end in the fault's first 5 s, which is when two of the three remedies act. Its limit is 3 s, so it does not show C9's 0.5 s.
- The refusal "lost its state directory" remains in `agent/src/job/mount.rs`, and no test looks for those words any more.

## Scripts that began too soon

These changes have had no second reading. No check, limit or fault is changed.

| Script | Failure | Change |
|---|---|---|
| `a-rollback-waits-for-good-for-a-lock-that-the-job-never-had` | Its second job started before the restarted node had joined | The job waits for its nodes |
| `grow-goes-back-onto-a-node-that-it-called-free` | Once, at a load over 100, `grow` found a rank with no profile. Rank 0 said "running" without knowing that the others had called `MPI_Init`. That cause is read, not proved | A barrier comes first |
| `a-cut-after-a-nodes-shutdown-ends-the-job`, `two-nodes-that-shut-down-seconds-apart-end-the-job` | None seen. They read a cloud rank's pid from the output, where rank 0's "running" can come first | They wait for all four pids |
| `one-interruption-keeps-grow-from-stopping-the-nodes-that-it-started` | None seen. The ranks had to open their sockets in the time that a node takes to start | The node starts when both have |
| `open-directory-that-a-cloud-lacks-stops-snapshots-and-moves` | None seen. Its set-up gave three ranks' lines under a second to arrive | It waits up to 30 s |

## Changes that a second reader has judged since e5adb7ec

Each reader was a tester (a model) that wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `nothing_that_follows_a_lost_write_is_seen` | A node asks for the disk's room each second, and could hear of the full disk before the write, which then failed as at home. The fault is now a limit on file size, which no node can foresee. The full disk has its own test, with both exact outcomes | Accepted by two readers |
| `a_file_that_came_after_a_listing_counts_if_the_job_has_read_it` | One `cp` became `mv`, since a freshly written input now brings a snapshot | Weaker: the input is easier |
| `run/output/comparison.rs` | Two forms of log must only lose nothing, and may now be doubled | Weaker. It is [an open bug](bugs/piped-logs-that-name-their-steps-come-twice-after-a-rollback.md) |
| `tests/site/boot` | Its parts run on four machines, each with the old limit. The MPI-IO case has 2,000 holes for each length of run | The parts are accepted, and the smaller workload only as a cost |
| The two shutdown scripts, `one-interruption-keeps-grow...` and `open-directory-that-a-cloud-lacks...` | They wait for their set-up | Accepted |
| Five scripts on finished nodes | They wait until only home's ranks are left | Accepted |
| `what_a_leaver_that_is_killed_after_the_commit...` | [It aims again after a miss](fault-testing.md#a-leavers-kill-that-came-late) | Accepted |
| `a-replay-misses-the-temporary-file-of-a-neighbour-that-resumes-later` | New | Accepted, but it passes if its hold misses the rank |
| `an_agent_that_returns_with_an_empty_or_old_disk...`, `a_replay_may_not_leave_out_an_earlier_file...`, and the scripts of the staged input and the untimed farm | A wait for the agent; an expectation that follows an undone fix; events in place of times | Accepted |
| `the_steps_after_a_replay_keep_their_coarse_readings` | Two forms were dropped | Weaker. They are now a test that is expected to fail |
