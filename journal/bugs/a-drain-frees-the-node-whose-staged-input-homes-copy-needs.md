# A drain frees the node whose staged input home's copy needs

- Status: fixed
- Test: `tests/bugs/files/temporary/a-drain-frees-the-node-whose-staged-input-homes-copy-needs`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: Home's copy outlives any number of nodes outside home, and one at home (the old manual's `recovery.md`).
- Shows: `drain` calls a node free, though only it can restore home's copy. The loss of the cloud then stops the job.

## The fix

The log [names the nodes that a snapshot needs for their files](a-safe-snapshot-needs-an-open-input-on-the-node-that-it-is-to-outlive.md). The job holds such a node, and a drain brings a new copy home at once.
