# A drain during a node's shutdown carries its SIGTERM to another node

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-drain-during-a-nodes-shutdown-carries-its-sigterm-home`
- Rank: 2 (model-labelled)
- Kind: a run cut short, with status 0
- Takes: a model that stops cleanly at SIGTERM, and a shutdown that signals rank and keeper before the node has drained. The packaged units drain first
- Promise: a node that shuts down is as a dead one, and the job ends as an undisturbed run (the old manual's `recovery.md`:79)
- Shows: The rank moves with its stop flag, and the job ends after 1 day of 10 with 0. With no drain it rolls back and runs all 10
- Repeats: 4 of 4; the control passes
- The tester's cause: `check_not_shutting_down` (agent/src/job/shutdown.rs) guards snapshots but not moves, and the new copy has no `signalled_at`
- The tester's idea for a fix: Refuse the move by the same test, so that the loss rolls back
- Regression: no; 3256a696 does the same
- Found by: the operator tester (a model)

## The fix

The tester's cause was right. A move now makes the same check as a snapshot, after staging and again once the rank is frozen and sent. The node then goes with its rank, and the job rolls back to before the signal.

Cost: in a job with a safe snapshot, a rank whose keeper has had a `SIGTERM` from outside the job cannot move for two minutes, even if it ignores the signal. A job with no such snapshot still moves it, since the rank would otherwise be lost.
