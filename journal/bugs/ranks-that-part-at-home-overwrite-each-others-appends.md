# On NFS, a move between home's nodes makes two ranks of one host overwrite each other's appends

- Status: fixed
- Test: `tests/bugs/sites/nfs/ranks-that-part-at-home-overwrite-each-others-appends`
- Rank: 1 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: A moved job ends with the bits of an undisturbed run. No move or rollback changes a rank's host: its name, id, local rank or `MPI_Comm_split_type`; `causeway_node` gives the present node. SILENT: unannounced file changes may be a second stale; between home's nodes their file system decides.
- Shows: both append to one log in turn, with `fsync` and barriers. After `move`, half the records are gone. Status 0, no warning.
- The tester's cause: a written file in the job's directory ties no ranks, since it is taken to be coherent (crates/library/checkpoint/src/descriptors/mod.rs, `add_to`). Each client appends at its cached size (read).
- The tester's remedy: tie a host's ranks that have one NFS file open for writing, or serve it to both.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: a home rank used its NFS client's cache as if no other kernel had the job's files
- Fix: [while the job is spread, keepers go round the cache](../ranks-on-nfs.md), and appends take turns at the console
