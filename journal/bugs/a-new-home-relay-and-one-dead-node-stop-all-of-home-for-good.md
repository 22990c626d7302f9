# If home's relay is replaced while one of a job's nodes is dead, all of home stops until that job and its snapshot are given up

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-new-home-relay-and-one-dead-node-stop-all-of-home-for-good`
- Rank: 2 (model-labelled)
- Group: witness
- Found by: a tester (a model)
- Promise: The old manual's `deployment.md`: "Replace a relay: at the same address, just start it", and "Only a registrar's `--state` must last". The old manual's `recovery.md`: a job outlives a lost node, or is kept.
- Shows: Home is "cut off" with no end. The job does not roll back, `suspend` and `drain` are refused, and no other job can start on a healthy node. The changelog says that the domain counts as cut off, but home has no `shrink --abandon`. Only `cancel --force` was seen to end it, and that drops the snapshot. The relay's log advises `causeway abandon`, which is no command.
- Cause: `lacks_witness` in coordinator/domains.rs holds for as long as a job counts on the node, and no command lets the operator say that it is dead (read).
- Repeats: 3 of 3 at 85f2a334; the control is right, and so is 953f10fe.
- Fix: `drain` of a home node that no relay has heard is the operator's word that it is gone. It then counts as silent. An earlier drain says nothing, and the word is not logged, so a new leader may need it again. The relay's advice is mended.
