# On NFS, a moved rank reads a file without what it has stored there through a mapping

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-move-leaves-mapped-stores-in-the-old-nodes-cache`
- Rank: 1 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: A moved job ends with the bits of an undisturbed run. A change, also through a mapping, is seen after any later message, new name or lock; any change within a second. Done (0): every rank has the epoch, and released nodes hold no process or unwritten file and may be switched off.
- Shows: a home rank maps a file, closes it, stores and unmaps. After its burst it reads the old bytes. Status 0.
- The tester's cause: `munmap` sends nothing, so the pages stay dirty on the old node for 30 s. crates/library/checkpoint/src/descriptors/saved.rs (`flush_and_check_names`) flushes only open descriptors.
- The tester's remedy: `syncfs` each network file system that the job uses on the source, before a move or snapshot counts.
- Repeats at 953f10fe: 2 of 2, on a mount that has written before; control right 1 of 1
- Cause: as the tester said
- Fix: the agent calls `syncfs` on the job's network file systems before a rank's image counts
