# A shared lease hides an outsider's change that a home rank has read of in an open index

- Status: fixed
- Test: `tests/bugs/files/served/a-lease-hides-a-change-that-a-home-rank-read-of-in-an-open-file`
- Rank: 1 (model-labelled)
- Group: leases
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: A change, also through a mapping, is seen after any later message, new name or lock; any change within a second.
- Shows: status 0. The home rank reads "record 1 is ready" and tells; the cloud rank then reads record 0
- The tester's cause: reads are not watched, and only a watched call starts an audit (`files/src/watchlist.rs:163`)
- The tester's remedy: see outsiders' changes themselves, by kernel leases or `fanotify`, and grant no lease where that fails
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a lease let what a node knew of a file outlast news, and no process outside the job recalls a lease
- Fix: [a lease vouches for nothing](../what-a-lease-vouches-for.md). Shared leases and their audit are gone
- Kept closed by: `so_do_calls_beside_an_outsider_that_signals_by_each_channel` in `tests/files/model.rs`
