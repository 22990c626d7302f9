# After a script rotates a log, a cloud rank opens the old file by its name, and synced records are lost

- Status: fixed
- Test: `tests/bugs/files/served/a-family-lease-sends-synced-appends-to-a-removed-file`
- Rank: 1 (model-labelled)
- Group: leases
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: A call acts on what its path or descriptor names at home, also after renames; a lost node's locks and leases end. Calls reach home once and in order through relay deaths, cuts and agent restarts; `fsync` means home's disk. SILENT: unannounced file changes may be a second stale; between home's nodes their file system decides.
- Shows: status 0, and 293 of 300 records exist, though the script waits 0.4 s between `mv` and `gzip`
- The tester's cause: `keeps_own_name` (`files/src/remote/naming.rs:67`) lets a family's lease vouch for the name in an open for writing, and no outsider recalls that
- The tester's remedy: home checks the name as it opens, and fails the job if it has gone
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: under a lease on a family of names a node decided races by itself, and no process outside the job recalls a lease
- Fix: [a lease vouches for nothing](../what-a-lease-vouches-for.md). Leases on names are gone, so home decides each race
- Kept closed by: `so_do_calls_beside_an_outsider_that_signals_by_each_channel` in `tests/files/model.rs`
