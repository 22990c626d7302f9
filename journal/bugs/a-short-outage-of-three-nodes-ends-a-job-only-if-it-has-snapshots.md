# A network outage of 6 s on three home nodes ends a job that has snapshots, and not one that has none

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-short-outage-of-three-nodes-ends-a-job-only-if-it-has-snapshots`
- Rank: 1 (model-labelled)
- Kind: the job is lost
- Takes: an ordinary fault, with default settings during a burst. A rack's switch drops out for 6 s. Stopping home's agents for 7 s does the same (3 of 3, also 0.5 and 1 s apart; right in 3 of 3 with snapshots off)
- Promise: E16, E17; the old manual's `recovery.md` and the old manual's `epochs.md` give a node up after 3.5 s only "if all its jobs can roll back", and otherwise after 10 s
- Shows: "job j failed: home-0 and home-1 and home-2 stopped answering, and no snapshot is left to go back to". Every node, rank and image outlives the outage. With `--snapshots off` the job rides it out and succeeds.
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: `tick` (crates/control/membership/src/aggregator.rs) picks the short time-out by `job.outlives(node)`, for each node alone. Three neighbours are together fatal, and the leader gives the job up on that early word (read).
- The tester's idea for a fix: use the short time-out only if a snapshot survives all the nodes that are silent or lost. Or let the leader, on `Impasse::NoSnapshot`, wait for the full time-out. Mind losses that come a second apart, where the first has already begun a rollback. The same early word sends a job back to home's copy, which may be an hour old, for such an outage in a cloud (a rollback was seen once).
- Regression: no. The last landed code has it too.
- Found by: the operator tester (a model)

## The fix

- Cause: as the tester read it. A relay chose the short time-out for each node alone, and also when only home's copy outlived it.
- Fix: relays no longer judge. They call any host silent after 35% of the time-out. The leader (`coordinator/losses.rs`) waits for the rest, unless each job on the node
  has a plan to go back to its newest snapshot without all its silent hosts. Once ranks have died, as by a shutdown's `SIGTERM`, any snapshot will do, so a cloud that shuts down has as long as before.
- Weighed: counting the silent nodes together in the relay. It sees only its own domain, which misses [an outage in two](a-short-outage-in-two-domains-ends-a-job-that-has-snapshots.md).
- Cost: a real loss that leaves only home's copy is acted on 6.5 s later. A new leader counts those 6.5 s afresh, for any job. No message changes its form.
