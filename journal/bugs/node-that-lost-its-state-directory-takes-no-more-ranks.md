# A cloud node whose state directory was removed refuses the job's ranks for as long as it has one

- Status: open
- Test: `tests/bugs/operations/node-that-lost-its-state-directory-takes-no-more-ranks`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (the directory is removed, and the agent restarted)
- Promise: E17, E16
- Shows: the job runs on, and the node is up. Expected a move there to work, as after a plain restart. Got three refusals: it "takes no more of the job's ranks until the job has left it".
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/daemons/agent/src/job/mount.rs:167: a new rank would look for the mount's fence by its name in the old directory (read).
- The tester's idea for a fix: give a new rank the fence's descriptor, as a frozen rank already gets it from the agent.
- Found by: the known tester (a model)

## Why it is still open

By the code, the fence is not all that a new rank lacks. The agent asks the mount's view for a mover's files through a socket in the removed directory, and the mount's
namespace was given that same directory as the node's own. So handing over the fence would replace a clear refusal, with the job running on, by a later failure. No fix was
run. Next to try: pass the fence in the rank's welcome, and ask the view over the mount's own connection to the agent, which outlives the directory.

A second reading found more. The view's socket has an abstract twin, so that part works. But the restorer, the mapped files that travel with a rank, and the file by which keepers learn that a rank has come
all lie in the new directory, which the mount's namespace does not show. Without the last, ranks that meet there would go unchecked. A keeper without privileges cannot mount the new directory into that
namespace, so each would have to be passed as a descriptor. One sibling is mended: a keeper there could not reach its agent to ask about a temporary name, and waited for ever.
