# A spot notice fails a finished job whose rank left a monitor

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-spot-notice-fails-a-finished-job-whose-rank-left-a-monitor`
- Rank: 3 (model-labelled)
- Kind: false failure
- Takes: a wrapper with `vmstat 5 >log &`, and a spot notice in the 10 minutes after its rank has exited with 0
- Promise: at a notice "there is nothing to do" (the old manual's `a-day.md`); a finished node may be lost (the old manual's `epochs.md`)
- Shows: the node drains itself, and still waits for `vmstat`. When it goes off the job fails with "rank 1 was lost with its node", though all ranks exited with 0. Such a rank has a child, so the job has no snapshot
- Repeats: 2 of 2 on c8f6a766. The control passes
- The tester's cause: `hurry_commands` does not look at the node's drain. `>log &` keeps standard error, so this common monitor gets 600 s, not 20 s
- The tester's idea for a fix: hurry when the node is drained, and by its deadline
- Regression: yes, from 2de3da2a. e5adb7ec passes. MPICH would wait for the monitor too
- Found by: a review tester (a model)

## The fix

On a node that has drained itself, commands get 20 s from their rank's exit. A shorter notice just after the exit can still find one running. It costs a look at the job for each tick of the agent while a rank lingers.

## How it ended

A drain no longer hurries commands, since by [the rule on endings](../endings.md) killing one fails the job. The script says `--kill-leftovers`.
