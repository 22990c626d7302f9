# A job that uses one temporary name on every node does not survive a node's loss

- Status: fixed
- Test: `tests/bugs/files/temporary/one-temporary-name-on-every-node-makes-the-rollback-fail`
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

## The fix

The cause was as the tester read it. The script offers the job no other node, so no placement could help. Ranks whose written names clash with those of another origin on their new node
get an instance of that directory, which their keepers mount in its place (crates/state/temporary/src/instance.rs). [The journal](../temporary-files.md#one-name-on-every-node) has the ways that were not taken.

- Cost: a restore waits for the node's other images. A staged file that such a rank uses is copied once. Its temporary files go when the job ends, so an epilogue does not find them.
- Other tests: `ranks_that_a_rollback_brings_together_keep_their_own_files_of_one_name` reads the files back, through a further snapshot and a move, and the unit test of `Instances::assign`.
- Left: a name that two origins first have in common after the snapshot still stops the job, by name.
