# A host's only rank is stopped at its first `shmget`

- Status: open
- Test: `tests/bugs/moves/a-hosts-only-rank-is-stopped-at-its-first-shmget`
- Rank: 3 (model-labelled)
- Group: namespaces
- Found by: a tester (a model)
- Promise: only ranks that have been parted are stopped for sharing.
- Shows: A rank that began alone on its node moves, and makes a segment with a key. It is stopped, since "ranks of that host" are out of each other's reach. `--ranks-per-host 1` avoids it.
- The tester's cause, not checked: the key might name another process's segment on the first node.
- Repeats: 2 of 2 runs; the control is right.

It shows at 953f10fe too. [2b934b00](../work-set-aside.md) has a fix, and its cause on this page.
