# A shutdown with no drain fails a finished job whose rank left a monitor

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-shutdown-with-no-drain-fails-a-finished-job-whose-rank-left-a-monitor`
- Rank: 2 (model-labelled)
- Kind: a false failure
- Takes: a wrapper with `vmstat 5 >vmstat.log &`, a rank 0 that works on after `MPI_Finalize`, and a cloud node that goes off within 10 minutes, with no `drain --self`
- Promise: The old manual's `epochs.md`: a node that has finished may go. The wait of 10 minutes is documented there; README's `background-commands` does not say that a job can fail by it
- Shows: every rank finalises and exits with 0. The node shuts down 25 s after its rank, and the job fails: "rank 1 (m1) on east-0 was lost with its node". The same with no `SIGTERM`, and 30 s after the operator's `causeway drain east-0`
- Repeats: 2 of 2, and each variant 1 of 1; the control passes
- The tester's cause: the monitor holds standard error, so its rank has no exit for 600 s. b761a685 hurries it only on `has_drained_itself()`. This is what is left of `a-spot-notice-fails-a-finished-job-whose-rank-left-a-monitor`
- The tester's idea for a fix: hurry on the operator's drain too. Tell the leader of the rank's exit with 0 and of its commands; if the node then goes and there is no snapshot, name the lost commands, as when they are killed, and let the other ranks finish
- Regression: yes, against e5adb7ec, which gives 0, 2 of 2. 3256a696 fails too
- Found by: a review tester (a model)

## Why it stayed open

Nothing tells a monitor from a copy of the last restart file. Undoing the wait would bring back [a silent loss](a-ranks-last-background-command-is-killed-in-silence.md), which is worse than this stop with its cause. The tester's idea was not tried.

## How it ended

By contract. A command that may still be working is lost with the node, so the failure is true. With `--kill-leftovers`, which `run` names after 20 s, the monitor is killed at once and the node has finished. See [the rule on endings](../endings.md).
