# A long node time-out lets a shutdown end the job

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-long-node-timeout-lets-a-shutdown-end-the-job`
- Rank: 2 (model-labelled)
- Kind: the job is lost
- Takes: an ordinary fault, and a documented setting: `registrar --node-timeout 60`
- Promise: R1. The old manual's `recovery.md`, A rollback: a node that shuts down is handled "as a dead one"
- Shows: a cloud rank gets `SIGTERM`, and its node is off a second later. The job has a safe snapshot, and fails with "killed by signal 15". If the node goes off with no signal, the job rolls back.
- Repeats: 3 of 3. The control passes.
- The tester's cause: the leader waits a fixed `SHUTDOWN_TIME_MAX` of 20 s (coordinator/decide.rs, `after_faults`), but finds a node lost only after 35% of the node time-out and 1 s. From about 54 s no shutdown can be survived, and shorter settings leave a node less time to go off.
- Regression: no. 3256a696 fails too.
- Found by: the core tester (a model)

## The cause and the fix

The wait of 20 s ran on while the rank's node was unheard but not yet lost. It now starts afresh whenever no relay lists that node (`after_faults`).
So the death stands only once the node has answered for 20 s, whatever the node time-out is.

Cost: a job whose rank had a stray `SIGTERM` fails later, if its node is out of reach meanwhile.
