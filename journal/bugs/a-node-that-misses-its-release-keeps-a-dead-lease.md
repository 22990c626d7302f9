# A node that hears of its release and its return together keeps leases that home has dropped, and the job fails

- Status: fixed
- Test: `tests/bugs/files/served/a-node-that-misses-its-release-keeps-a-dead-lease`
- Rank: 3 (model-labelled)
- Group: leases
- Found by: a tester (a model)
- Kind: crash
- Trigger: unusual
- Promise: A moved job ends with the bits of an undisturbed run. An append lands once, and whole up to 1,020 KiB; races for a name have one winner; locks hold across all nodes.
- Shows: an agent pauses for 0.6 s between two moves. Later both ranks win an `O_EXCL` race: status 1, nothing kept
- The tester's cause: home ends a released node's session (files/src/home/sessions.rs:35). The agent sees only the latest jobs (agent/src/daemon.rs:61), so its mount lives on, with an empty session. Family leases never expire
- The tester's remedy: number each stay of a node in the log, and replace its mount as for a new timeline; refuse ended sessions
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a lease on names had no open file whose close would end it, so it outlived the session that home had ended
- Fix: [a lease vouches for nothing](../what-a-lease-vouches-for.md). The only lease left ends with its descriptor, and a released node has none
