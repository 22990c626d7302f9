# A shared lease hides an outsider's change that a home rank has learnt of by `readdir`

- Status: fixed
- Test: `tests/bugs/files/served/a-lease-hides-a-change-that-a-home-rank-learnt-by-listing`
- Rank: 1 (model-labelled)
- Group: leases
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: A change, also through a mapping, is seen after any later message, new name or lock; any change within a second.
- Shows: status 0. The home rank lists a new flag and tells; the cloud rank then reads its input's old bytes
- The tester's cause: `LeaseGuard::before` (`files/src/watchlist.rs:193`) gives `Call::List` no touch, so no audit runs
- The tester's remedy: see outsiders' changes themselves, by kernel leases or `fanotify`, and grant no lease where that fails
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a lease let what a node knew of a file outlast news, and no process outside the job recalls a lease
- Fix: [a lease vouches for nothing](../what-a-lease-vouches-for.md). Shared leases and their audit are gone
- Kept closed by: `so_do_calls_beside_an_outsider_that_signals_by_each_channel` in `tests/files/model.rs`
