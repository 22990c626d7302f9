# Short cuts after a node's shutdown end the job

- Status: fixed
- Test: `tests/bugs/recovery/signals/short-cuts-after-a-nodes-shutdown-end-the-job`
- Rank: 3 (model-labelled)
- Kind: the job is lost
- Takes: two ordinary faults at once: a shutdown, and a link that flaps
- Promise: R1
- Shows: a cloud rank gets `SIGTERM` and its node goes off. The link is then down for 3 s and up for 1 s, six times. The job has a safe snapshot, and ends with 143. It outlives one cut of 28 s.
- Repeats: 5 of 5. The control, with no signal, passes.
- The tester's cause: 4c9c97bf restarts the wait of 20 s only while `Domains::cut` reports a cut. But `Domains::lost` needs a relay's answer to a ping from after the node's grace. Short cuts seem to hold that back without counting as a cut.
- Regression: no. 3256a696 fails too.
- Found by: the core tester (a model)

## The cause and the fix

Each cut of over 2 s makes the relay start its nodes' time-outs afresh, but only one of 4 s made the leader start its wait afresh.
The fix and its cost are those of [a long node time-out](a-long-node-timeout-lets-a-shutdown-end-the-job.md).
