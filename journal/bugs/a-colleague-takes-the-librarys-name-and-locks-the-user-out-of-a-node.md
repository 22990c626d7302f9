# Any user can keep another's agent off a node with one `mkdir`

- Status: fixed
- Test: `tests/bugs/security/users/a-colleague-takes-the-librarys-name-and-locks-the-user-out-of-a-node`
- Rank: 1 (model-labelled)
- Group: trust
- Found by: a tester (a model)
- Kind: security
- Trigger: unusual
- Promise: Other local users cannot reach state, sockets or `.causeway-job-*`, take their names first, or drain a node.
- Shows: the agent exits: `/var/tmp/causeway-UID` belongs to another user, and only root can remove it. Under Slurm, where agents come and go, the whole job fails after 120 s (seen once)
- Cause: crates/daemons/agent/src/state.rs:23 has one foreseeable name in a public directory, and line 50 gives up
- The tester's remedy: take another name, as the temporary stores do, and show each rank its library at a path of its own
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the agent takes a name with a random ending. A rank that began on another node is still refused there. See [trusting directories](../trusting-directories.md)
