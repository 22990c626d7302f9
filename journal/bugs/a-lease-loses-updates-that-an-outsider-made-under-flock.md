# A cloud rank overwrites a script's synced updates, though both hold the lock file

- Status: fixed
- Test: `tests/bugs/files/served/a-lease-loses-updates-that-an-outsider-made-under-flock`
- Rank: 1 (model-labelled)
- Group: leases
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: A change, also through a mapping, is seen after any later message, new name or lock; any change within a second. An append lands once, and whole up to 1,020 KiB; races for a name have one winner; locks hold across all nodes.
- Shows: status 0, and 2 of the script's 6 additions are left
- The tester's cause: taking a lock looks again only at the locked file (`files/src/remote/locks.rs:73`). `Inode::current` (`inodes.rs:86`) lets a lease on any other file outlast the doubt
- The tester's remedy: a lock that is taken checks every leased file in the same round trip
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a lease let what a node knew of a file outlast news, and no process outside the job recalls a lease
- Fix: [a lease vouches for nothing](../what-a-lease-vouches-for.md). Shared leases and their audit are gone
- Kept closed by: `so_do_calls_beside_an_outsider_that_signals_by_each_channel` in `tests/files/model.rs`
