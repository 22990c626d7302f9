# An exclusive lease hides an outsider's change after a home rank has announced it

- Status: fixed
- Test: `tests/bugs/files/served/an-exclusive-lease-hides-a-change-that-a-home-rank-announces`
- Rank: 1 (model-labelled)
- Group: leases
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: A change, also through a mapping, is seen after any later message, new name or lock; any change within a second.
- Shows: status 0. A script changes a file and makes a flag; the home rank finds the flag and tells; the cloud rank reads the old bytes
- The tester's cause: `files/src/home/session/caching.rs:104` notes a version only for shared leases, so the audit passes over exclusive ones
- The tester's remedy: see outsiders themselves, by kernel leases or `fanotify`; otherwise let a lease defer writes but never answer reads after a message
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a lease let what a node knew of a file outlast news, and no process outside the job recalls a lease
- Fix: [a lease vouches for nothing](../what-a-lease-vouches-for.md). Shared leases and their audit are gone
- Kept closed by: `so_do_calls_beside_an_outsider_that_signals_by_each_channel` in `tests/files/model.rs`
