# On NFS 3, a rollback waits for good for the HDF5 lock of a node that has lost power

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-rollback-waits-for-good-for-a-dead-nodes-lock-on-nfs-3`
- Rank: 2 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Kind: hang
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run.
- Shows: 180 s later the job still waits, and says "resume that node, or switch it off". It is off.
- The tester's cause: NFS 3's locks have no lease: the server keeps them until that client boots again. crates/state/undo/src/locks/left.rs (`in_the_way`) waits without limit, and renewal.rs replaces only files written since the snapshot.
- The tester's remedy: give the name of any file that a lost node has locked to a copy, or keep the job after a limit.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: as the tester said
- Fix: on NFS the wait ends after 135 s, by when version 4 has freed the lock, and the job is kept with the cause. Giving the name to a copy [loses a waiting process's writes](../locks-of-lost-nodes.md)
