# A move silently drops a flock that the rank holds through a mapping

- Status: fixed
- Test: `tests/bugs/migration/open-files/lock-held-through-a-mapping-is-dropped-by-move`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (`flock`, `mmap`, `close`: the lock lasts as long as the mapping; one move)
- Promise: V16 (a shared `flock` never lapses in a move), V11
- Shows: a writer should wait for the exclusive lock until the rank ends. After the move it gets it at once, and the rank reads the changed table under what it takes for its lock; status 0.
- Repeats: 3 of 3 runs; the control 0 of 3
- The tester's cause: crates/library/checkpoint/src/descriptors/saved.rs:107 looks for locks only on open descriptors of named files, and restorer/memory.rs:74 maps a new opening (read).
- The tester's idea for a fix: look the mapped files' inodes up in /proc/locks (and ask home for served ones), and refuse or carry the lock. An exclusive lock is dropped alike, as is any lock on a deleted file's descriptor.
- Found by: the moves tester (a model)

A survey now looks each mapped data file up in /proc/locks, and a lock that no descriptor shows refuses the move by name. Code and files under /usr are left out, since reading that table holds up all locks of the node. A lock on a deleted file's descriptor is taken again on the new copy's file.

Not covered: on a mount the node's kernel has no record of the lock, so a cloud rank's is still dropped.
