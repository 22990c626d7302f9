# On NFS, a cloud rank misses what a home rank wrote before its message

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-cloud-rank-misses-what-a-home-rank-wrote-before-its-message`
- Rank: 1 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: A change, also through a mapping, is seen after any later message, new name or lock; any change within a second.
- Shows: a home rank writes to an open file, and after a barrier a cloud rank reads it as empty. Status 0.
- The tester's cause: only a node with a mount holds messages until its writes are home. A home rank's stay in its NFS client's cache, which crates/state/undo/src/touched.rs (`RESTING_TICKS`) sends a second later (read).
- The tester's remedy: while the job has mounts, a home node flushes its ranks' written files before a message leaves, or the console recalls them as it does a lease.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: a home rank used its NFS client's cache as if no other kernel had the job's files
- Fix: [while the job is spread, keepers go round the cache](../ranks-on-nfs.md)
