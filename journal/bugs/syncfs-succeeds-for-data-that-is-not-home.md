# In a cut, a cloud rank's `syncfs` succeeds while its data is still on the node

- Status: fixed
- Test: `tests/bugs/files/served/syncfs-succeeds-for-data-that-is-not-home`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: false success
- Trigger: ordinary fault
- Promise: Calls reach home once and in order through relay deaths, cuts and agent restarts; `fsync` means home's disk. `write` and `close` may succeed for data that never arrives; the job fails afterwards.
- Shows: `syncfs`, which `sync -f` calls, gives 0 and home's file is empty. `fsync` waits
- The tester's cause: the kernel does not pass `syncfs` or `sync` to this FUSE mount, and the keeper does not watch them (read)
- The tester's remedy: the keeper holds both until the node's calls are home and synced
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: as the tester said
- Fix: the keeper sees `sync` and `syncfs`, and holds them until home has had the node's changes and synced the job's file systems
