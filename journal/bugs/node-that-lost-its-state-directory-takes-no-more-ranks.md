# A cloud node whose state directory was removed refuses the job's ranks for as long as it has one

- Status: fixed
- Test: `tests/bugs/operations/daemons/node-that-lost-its-state-directory-takes-no-more-ranks`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (the directory is removed, and the agent restarted)
- Promise: E17, E16
- Shows: the job runs on, and the node is up. Expected a move there to work, as after a plain restart. Got three refusals: it "takes no more of the job's ranks until the job has left it".
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/daemons/agent/src/job/mount.rs:167: a new rank would look for the mount's fence by its name in the old directory (read).
- The tester's idea for a fix: give a new rank the fence's descriptor, as a frozen rank already gets it from the agent.
- Found by: the known tester (a model)

## The fix

The fence was not all that a new rank lacked. The restorer, a mover's files and the file by which keepers learn that a rank has come lie in the new directory too, which the mount's namespace did not show.

The agent owns the mount's user namespace, so with no privilege a child of it can enter there and mount the new directory in place of the old (`files/src/remote/renewal.rs`). The fence itself has no name any more, and cannot be mounted.
An empty file takes its place, and a rank that finds that asks the agent for the descriptor. A link to the mount's descriptor in `/proc` worked for root, but a rank with fewer capabilities than the mount may not follow it.

It was also run with an agent that had no `CAP_SYS_ADMIN`, through a second restart, a snapshot and the way home. `agent::an_agent_that_returns_with_an_empty_or_old_disk_keeps_its_ranks` expected the refusal, and now makes the move.

The refusal stays where the lost directory held something that ranks use: the stand-in for a `TMPDIR` or `--scratch` that the node lacks, or the node's own copy of a directory that is mounted because the agent is another user.
