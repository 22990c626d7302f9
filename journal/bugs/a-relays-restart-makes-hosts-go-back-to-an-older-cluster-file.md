# A relay's restart makes nodes go back to an older cluster file, and they never return

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-relays-restart-makes-hosts-go-back-to-an-older-cluster-file`
- Rank: 2 (model-labelled)
- Group: witness
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: Domains can be added and relays replaced under running jobs. No message is repeated, altered or reordered through any resize or restart of relays (even all) or agents.
- Shows: A node has learnt of a replaced relay, and uses it. That relay restarts. The node then dials only the retired one, is lost, and the job fails.
- The tester's cause: net/mesh/src/roster.rs:157: with no relay, a file that differs from the one at the host's start overrides all later news.
- The tester's remedy: Give the file a version, or only add a file's addresses to those known.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2
- Cause: as the tester said
- Fix: a host with no relay tries the file's relays and those that it knew, in turn if they contradict each other
- See also: [the design](../which-relay-may-speak-against-a-node.md)
