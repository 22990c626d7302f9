# `drain` of a healthy node that has yet to find home's new relay ends its job, and reports success

- Status: fixed
- Test: `tests/bugs/operations/fleet/drain-ends-the-job-of-a-healthy-node-that-has-yet-to-find-a-new-relay`
- Rank: 2 (model-labelled)
- Group: drain
- Found by: a tester (a model)
- Promise: CHANGELOG.md: "Replacing a relay loses no node". The old manual's `nodes.md`: `drain` moves a node's ranks, or gives 3. The old manual's `deployment.md` lets it give up only "a job's dead node".
- Shows: Home's relay has a new address, and one node lacks the new file. `drain --dry-run` of that node is refused, since home is cut off. `drain` prints only `free to switch off` and gives 0, and the job, which has no snapshot, fails with "lost with its node". Without the `drain` it runs on once the file comes.
- Cause: `Coordinator::drain` takes every drain for the operator's word that such a node is dead (`Domains::forsake`), whether or not its jobs can roll back. `drain_job` then counts the job's end as success (read).
- Repeats: 2 of 2 at 816ad26d; the control is right.
- Fix: `drain` gives such a node up only if each of its jobs has a safe snapshot or is ending.
- Cost: if the node is dead, a job with no snapshot must be cancelled before the `drain`.
