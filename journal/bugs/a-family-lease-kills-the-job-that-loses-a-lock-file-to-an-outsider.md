# A cloud rank and a script both get one `O_EXCL` lock file, and the job is then stopped

- Status: fixed
- Test: `tests/bugs/files/served/a-family-lease-kills-the-job-that-loses-a-lock-file-to-an-outsider`
- Rank: 2 (model-labelled)
- Group: leases
- Found by: a tester (a model)
- Kind: crash
- Trigger: plain use
- Promise: An append lands once, and whole up to 1,020 KiB; races for a name have one winner; locks hold across all nodes.
- Shows: status 1, "failed at home after it had returned: File exists". `EEXIST` was due, as at home
- The tester's cause: under a family's lease `create` (`files/src/remote/naming.rs:130`) answers without home, and no outsider or other job recalls a lease
- The tester's remedy: `O_EXCL` always waits for home, or at least for a name that has existed before
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: under a lease on a family of names a node decided races by itself, and no process outside the job recalls a lease
- Fix: [a lease vouches for nothing](../what-a-lease-vouches-for.md). Leases on names are gone, so home decides each race
- Kept closed by: `so_do_calls_beside_an_outsider_that_signals_by_each_channel` in `tests/files/model.rs`
