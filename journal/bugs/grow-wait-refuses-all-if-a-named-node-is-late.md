# `grow --wait` is refused altogether if one named node is late

- Status: fixed
- Test: `tests/bugs/operations/fleet/grow-wait-refuses-all-if-a-named-node-is-late`
- Rank: 2 (model-labelled)
- Group: choosing
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: The old manual's `nodes.md`: it goes on with the named nodes that came, and the standing offer takes the rest
- Shows: `grow j east-0 east-1 --wait 2` exits 3, "node east-1 does not answer", if that node has been up before. `east:2` goes on, and takes it later.
- The tester's cause: resize/src/plan.rs:49 checks all the command's targets, not those that came. standing.rs:51 would also leave a late named node out of the offer (both read).
- The tester's remedy: Plan with the nodes that came, and keep the others in the offer by name.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: `grow` plans with the nodes that came. The offer keeps a late one that has been seen before or is in the cluster file.
