# A host's only rank is stopped at its first `shmget`

- Status: fixed
- Test: `tests/bugs/migration/processes/a-hosts-only-rank-is-stopped-at-its-first-shmget`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: only ranks that have been parted are stopped for sharing.
- Shows: A rank that began alone on its node moves, and makes a segment with a key. It is stopped, since "ranks of that host" are out of each other's reach. `--ranks-per-host 1` avoids it.
- Repeats: 2 of 2 runs; the control is right.
- Cause: the key might have named a script's object on the first node, or a stranger's on the new one.
- Fix: such a rank [has an IPC namespace](../a-moved-ranks-numbers.md#keys), and its keeper asks the first node for the key.
- Kept closed by: `tests/hosts/numbers.rs`
