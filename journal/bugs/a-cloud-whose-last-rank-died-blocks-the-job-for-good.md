# After an elastic job's last rank in a cloud is killed, the job still depends on that cloud, and cannot resize or end without it

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-cloud-whose-last-rank-died-blocks-the-job-for-good`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: an ordinary fault (the rank is killed, and its cloud is later switched off or cut off)
- Promise: O10, E17 (the old manual's `nodes.md`: a job holds a node that has its rank, its console or a snapshot, and any other may be switched off)
- Shows: the only rank in east is killed, and the job goes on at home. `leave j east` answers "the job has no rank in east". East is switched off. Expected: a join at home is done, and the job ends. Got: "refused: domain east is cut off", and `run` still waits 40 s after all ranks have finalised.
- Repeats: 3 of 3 runs; the control (the rank leaves instead) is right in 3 of 3.
- The tester's cause: crates/control/membership/src/event.rs:393, `bury` (read). It forgets the member and does not call `prune_hosts`, so the empty node stays held until the next resize. `status --json` does show it under `held_by`, and `shrink` or `drain` releases it (1 of 1 each).
- The tester's idea for a fix: prune the hosts once the death's epoch is adopted.
- Found by: the leads tester (a model)

## The fix

- Cause: a failure epoch let no host go.
- Fix: the leader logs `PruneHosts` once no node reports a residue.
- Also: pruning in `bury` itself would have dropped the dead rank's writes that were not yet home.
