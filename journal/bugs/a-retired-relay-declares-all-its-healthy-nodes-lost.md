# A relay that is taken out of the cluster file declares all its healthy nodes lost

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-retired-relay-declares-all-its-healthy-nodes-lost`
- Rank: 1 (model-labelled)
- Group: witness
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Domains can be added and relays replaced under running jobs. Losing one relay, also in mid-resize, loses and duplicates nothing.
- Shows: With no fault, the operator follows the old manual's `deployment.md`: edit the file, copy it, start the new relay. The last step comes 20 s later. By then every rank in that cloud is declared dead, and the job fails.
- The tester's cause: membership-driver/src/follower.rs:188: agents drop an unlisted relay at once, but the leader still takes it for a witness (coordinator/domains.rs:173).
- The tester's remedy: Count only listed relays as witnesses, and let an unlisted one exit.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: as the tester said
- Fix: registrars close the link of a relay that the cluster file does not list
- See also: [the design](../which-relay-may-speak-against-a-node.md)
