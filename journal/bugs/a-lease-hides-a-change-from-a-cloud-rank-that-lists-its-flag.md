# A cloud rank that lists a script's new flag still reads the old bytes of its leased input

- Status: fixed
- Test: `tests/bugs/files/served/a-lease-hides-a-change-from-a-cloud-rank-that-lists-its-flag`
- Rank: 1 (model-labelled)
- Group: leases
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: A change, also through a mapping, is seen after any later message, new name or lock; any change within a second.
- Shows: status 0, and stale reads after `readdir`. With `access` they are right
- The tester's cause: `touches_of` (`files/src/home/session/caching.rs:166`) gives `Request::List` no touch, so no audit runs, and the lease outlasts the listing's doubt
- The tester's remedy: see outsiders' changes themselves, by kernel leases or `fanotify`; any answer that is news checks the node's leased files
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a lease let what a node knew of a file outlast news, and no process outside the job recalls a lease
- Fix: [a lease vouches for nothing](../what-a-lease-vouches-for.md). Shared leases and their audit are gone
- Kept closed by: `so_do_calls_beside_an_outsider_that_signals_by_each_channel` in `tests/files/model.rs`
