# A rollback puts a rank on a home node that lacks the job's $TMPDIR, and kills it at its next temporary file

- Status: fixed
- Test: `tests/bugs/security/users/rollback-onto-a-home-node-that-lacks-tmpdir-kills-the-job`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (agents that are not root; root made $TMPDIR on the job's first nodes only, as a batch system's prologue does; the job may use another home node)
- Promise: R1; the old manual's `paths.md` ("A $TMPDIR or scratch directory that the node lacks is made for the job")
- Shows: each rank writes, reads and removes a file in $TMPDIR at each step. A home node is lost between steps. Expected: the job goes on, as it can on its other node. Got: "the job runs again" on the spare node, and then "a moved rank is stopped: it used part.1, which stayed on a node that it has left", of a file that did not exist, and status 137. A `move` to such a node ends the same way (seen once).
- Repeats: 3 of 3 runs; the control (the spare node has the directory) is right in 3 of 3
- The tester's cause: a missing $TMPDIR is made only under a view (crates/state/files/src/remote/namespace.rs:75), which home's nodes lack (daemons/agent/src/job/setting.rs:83). state/temporary/src/left_behind.rs:80 tries `mkdir` at the first use, which an ordinary user may not do there, and takes the failure for a file that stayed. Nothing checks the directory when the node is chosen (read). Below a parent that the user can write, it works (3 of 3).
- The tester's idea for a fix: make or check each named temporary directory as a node gets ready for the job, and refuse the node if that fails, so that a rollback tries another. That already happens if the rank has a file there at the snapshot (seen once).
- Found by: the plain tester (a model)

## The fix

The rank's note lists the scratch directories that it could write in. The target makes them or refuses the rank, and the rollback then tries another node. See [ordinary accounts](../ordinary-accounts.md).
