# A relay that moves to a new machine fights with its old process, in silence

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-relay-that-moves-while-its-old-process-runs-fights-with-it`
- Rank: 3 (model-labelled)
- Group: witness
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: unusual
- Promise: Domains can be added and relays replaced under running jobs.
- Shows: Both keep taking the link from each other. The cloud's nodes come and go in `status`, and resizes are sometimes refused with "domain east has no live node". Neither relay exits or logs a word.
- The tester's cause: mesh/src/namesake.rs:25 guards only agents' names; connect.rs:146 warns only for members. The retired relay ignores its changed address (read).
- The tester's remedy: A relay exits when the cluster file gives its name another address.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2
- Cause: as the tester said
- Fix: a relay exits once its name has had another address for 2 s
- See also: [the design](../which-relay-may-speak-against-a-node.md)
