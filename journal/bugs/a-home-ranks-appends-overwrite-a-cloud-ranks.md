# On NFS, a home rank's appends overwrite those of a neighbour that has moved to a cloud

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-home-ranks-appends-overwrite-a-cloud-ranks`
- Rank: 1 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: An append lands once, and whole up to 1,020 KiB; races for a name have one winner; locks hold across all nodes. A moved job ends with the bits of an undisturbed run.
- Shows: two ranks of one node append in turn, with `fsync` and barriers. After one bursts, five of its six records are gone or zeros. Status 0.
- The tester's cause: the home rank's client appends at its cached size, and widens the write to a stale page. Only rollbacks clear a home node's cache (crates/daemons/agent/src/job/setup.rs:209).
- The tester's remedy: for a file that a mount has changed, the keeper refreshes size and pages before a home rank's call, and flushes after it.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: a home rank used its NFS client's cache as if no other kernel had the job's files
- Fix: [while the job is spread, keepers go round the cache](../ranks-on-nfs.md), and appends take turns at the console
