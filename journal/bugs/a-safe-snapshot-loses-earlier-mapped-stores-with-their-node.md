# On NFS, a lost home node silently takes along mapped stores from before a safe snapshot

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-safe-snapshot-loses-earlier-mapped-stores-with-their-node`
- Rank: 1 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. `snapshot` returns when it is safe and synced; one also follows each resize and rollback.
- Shows: a rank maps a file, closes it, stores and unmaps. `snapshot` succeeds, the node loses power, and the job rolls back. The stores are gone for good. Status 0.
- The tester's cause: `munmap` sends nothing, and crates/library/checkpoint/src/descriptors/saved.rs (`flush_and_check_names`) flushes only open descriptors. The replay begins after the stores.
- The tester's remedy: each node calls `syncfs` on the job's network file systems before a snapshot counts as safe.
- Repeats at 953f10fe: 3 of 3, on a mount that has written before; control right 1 of 1
- Cause: as the tester said
- Fix: the agent calls `syncfs` on the job's network file systems before a rank's image counts
