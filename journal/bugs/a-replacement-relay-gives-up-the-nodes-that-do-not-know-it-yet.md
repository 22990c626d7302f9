# A replacement relay gives up the healthy nodes that do not have its address yet

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-replacement-relay-gives-up-the-nodes-that-do-not-know-it-yet`
- Rank: 1 (model-labelled)
- Group: witness
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: Domains can be added and relays replaced under running jobs. A cut-off domain, or one without relays, is awaited without limit and loses no node; `cancel --force` closes the job without it.
- Shows: The operator follows the old manual's `deployment.md` in its order. The new file reaches the cloud's nodes 20 s after the new relay starts. All their ranks are declared dead, and the job fails.
- The tester's cause: membership/src/aggregator.rs:228 and coordinator/domains.rs:173: a relay that has never heard any node is a witness against all.
- The tester's remedy: Such a relay counts as a cut until one node has spoken. Document that hosts get the file first.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2
- Cause: as the tester said
- Fix: a relay calls only nodes that it has heard silent; `scenarios/witnesses.rs` also tests it. The first try remembered them by the relay's address alone, and failed: the node had since dropped that relay
- See also: [the design](../which-relay-may-speak-against-a-node.md)
