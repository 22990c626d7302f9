# A host's only rank is stopped at its first `shmget`

- Status: fixed
- Test: `tests/bugs/moves/a-hosts-only-rank-is-stopped-at-its-first-shmget`
- Found by: a tester (a model)
- Promise: only ranks that have been parted are stopped for sharing.
- Shows: A rank that began alone on its node moves, and makes a segment with a key. It is stopped, since "ranks of that host" are out of each other's reach. `--ranks-per-host 1` avoids it.
- The tester's cause, not checked: the key might name another process's segment on the first node.
- Repeats: 2 of 2 runs; the control is right.

That case already had its own stop, which asks the first node for the key. The other danger was a stranger's object on the new node, so the rank's keys there are now salted, as a
small host's are. A command of such a rank is still stopped, since what it made would stay behind.
