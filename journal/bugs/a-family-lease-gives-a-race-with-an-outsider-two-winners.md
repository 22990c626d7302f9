# A cloud rank's `unlink` succeeds for a file that a script has already removed

- Status: fixed
- Test: `tests/bugs/files/served/a-family-lease-gives-a-race-with-an-outsider-two-winners`
- Rank: 1 (model-labelled)
- Group: leases
- Found by: a tester (a model)
- Kind: false success
- Trigger: plain use
- Promise: An append lands once, and whole up to 1,020 KiB; races for a name have one winner; locks hold across all nodes.
- Shows: status 0, and both own each of 5 tickets. `ENOENT` was due
- The tester's cause: under a family's lease `unlink` (`files/src/remote/naming.rs:178`) answers without home. No outsider recalls the lease, and `home/session/caching.rs:47` hides the late `ENOENT`
- The tester's remedy: defer only changes to names that this node has made, and report every late failure
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: under a lease on a family of names a node decided races by itself, and no process outside the job recalls a lease
- Fix: [a lease vouches for nothing](../what-a-lease-vouches-for.md). Leases on names are gone, so home decides each race
- Kept closed by: `so_do_calls_beside_an_outsider_that_signals_by_each_channel` in `tests/files/model.rs`
