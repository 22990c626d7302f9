# Each snapshot has the console load one open input once for every node

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/each-snapshot-has-the-console-load-one-open-input-once-for-every-node`
- Rank: 1 (model-labelled)
- Kind: memory and reads on the login host that grow with the nodes; at the size of the brief it should end the job (extrapolated)
- Takes: plain use: all ranks keep one forcing or mesh file of tens of MiB open; any snapshot, so any burst
- Promise: B9, R1; the old manual's `recovery.md`: ranks stand still for the copy or two round trips
- Shows: with 24 nodes and one file of 60 MiB the console reads 1,440 MiB at each snapshot and peaks at 1.1 to 1.3 GiB (34 MiB before). A snapshot takes 1 to 2.5 s (0.3 to 0.7 s). With `NODES=40` and `ulimit -d 1500000` on `run`, as a login host may have, the console aborts ("memory allocation of 62914560 bytes failed") and the job ends; 3256a696 passes that. For 512 nodes it would be 30 GiB of reads while the ranks are frozen, and up to as much memory
- Repeats: 4 of 4; the control passes
- The tester's cause: `serve_open_files` runs `note_open` for all nodes at once. Since 812dbbb0 each has its own allowance of 64 MiB, and `hash_below` reads the file into one buffer. The journal records the reads as a cost, but not the memory, nor that they are of the same file
- The tester's idea for a fix: hash each version (stamp) once, also across snapshots, through a small buffer, under one allowance for the job
- Regression: yes, 3256a696 is right
- Found by: the clients and files tester (a model)

## The fix

The cause was as read. `hash_below` now reads through a small buffer, and `hash_once` reads each version of a file once for a snapshot, however many nodes name it.

Not chosen: to keep hashes across snapshots, since a store through a mapping may leave a file's time as it was. Nor one allowance for the job: which files were hashed, and so which rollbacks were allowed, would depend on the order of the nodes' reports.

The cost: none. Files that differ from node to node are still each read, up to 64 MiB for a node.
