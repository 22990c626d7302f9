# `drain` cannot give up an elastic job's dead node that no relay has heard

- Status: fixed
- Test: `tests/bugs/operations/fleet/drain-cannot-give-up-an-elastic-jobs-dead-node-that-no-relay-has-heard`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: An elastic job goes on after a death, and once any fault ends.
- Shows: Home's relay and a node die together, and the relay is replaced. `drain` of the dead node is refused, since home is cut off. The survivors wait until their job is cancelled.
- Cause: since 4cda1def, `Coordinator::drain` gives such a node up only if each of its jobs has a safe snapshot or is ending. An elastic job has none, and would not end with the node (read).
- Repeats: 2 of 2 at 58217172; the control is right, and so is a build from before 4cda1def.
- Fix: an elastic job counts as one that outlives the node.
