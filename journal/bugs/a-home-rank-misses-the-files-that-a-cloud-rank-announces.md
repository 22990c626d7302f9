# On NFS, a home rank misses a file that a cloud rank has announced, and opens a replaced one's old version

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-home-rank-misses-the-files-that-a-cloud-rank-announces`
- Rank: 1 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: A change, also through a mapping, is seen after any later message, new name or lock; any change within a second.
- Shows: a cloud rank writes, closes and renames. After a barrier the home rank reads the last step's file, and finds no flag. Status 0.
- The tester's cause: its client believes names, their absence and sizes for up to a minute. `refresh_names` (crates/state/files/src/home/nfs.rs:65) runs only in the console.
- The tester's remedy: after a message from another node, the keeper revalidates the directories on a home rank's path that mounts have changed.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: a home rank used its NFS client's cache as if no other kernel had the job's files
- Fix: [while the job is spread, keepers go round the cache](../ranks-on-nfs.md)
