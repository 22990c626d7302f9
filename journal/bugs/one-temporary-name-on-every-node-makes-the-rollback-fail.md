# A job that uses one temporary name on every node does not survive a node's loss

- Status: open
- Test: `tests/bugs/rollback/one-temporary-name-on-every-node-makes-the-rollback-fail`
- Rank: 2 (model-labelled)
- Kind: the job ends
- Takes: an ordinary fault (each node writes `$TMPDIR/progress` on its own disk)
- Promise: R1
- Shows: expected a rollback and status 0, as in the release. The lost rank is put on its neighbour's node, though the cluster has three idle nodes that the job was not offered. Then either both ranks fail with "cannot put its temporary file ... already in use" and "no snapshot is left" (status 1), or one is killed with "so has a rank that began on another node" (137). `snapshot` had said done, with no warning.
- Repeats: 4 of 4 runs at 6e8b354, two in each way; the control is right in 1 of 1, and the release in 3 of 3.
- The tester's cause: e29d509 lets no rank replace or use another's file (checkpoint/src/temporary/placing.rs, `check_sharing` in state/temporary/src/guard/sharing.rs), but a rollback's placement does not know that two ranks' names clash (read). In the release one file replaced the other, which is wrong only if somebody reads it.
- The tester's idea for a fix: give ranks of different origins their own view of a temporary directory. Short of that, stop only at a read of a stranger's bytes, prefer a node with no clash, and warn at the snapshot.
- Regression: yes
- Found by: the third tester of the fixes (a model)

## Why it is open

No mend was tried in code. Letting one rank's file replace the other's brings back
[a silent wrong answer](ranks-brought-together-overwrite-each-others-scratch-file.md), which is worse than a stop that
names the file. Stopping only at a read is not enough: a descriptor that is already open reads unseen, and a later
image would carry the stranger's bytes away as the rank's own. The sound mends are a view of the temporary directory
for each origin, or a rollback that keeps ranks with clashing names apart and may take a node that the job was not offered.
