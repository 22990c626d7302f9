# A moved rank misses what an unseen command wrote before it was watched

- Status: fixed
- Test: `tests/bugs/files/temporary/a-moved-rank-misses-what-an-unseen-command-wrote-before-it-was-watched`
- Rank: 2 (model-labelled)
- Group: own-disk
- Found by: a fixer (a model), as the rest of [another bug](a-moved-rank-misses-what-an-unseen-command-wrote-on-its-nodes-own-disk.md)
- Promise: A resize never changes what a rank finds when it looks.
- Shows: In a job that is not elastic and has had no snapshot or move, a command that is statically linked, or runs under `env -i`, writes a restart file on the node's own disk. Its rank moves, finds none and begins afresh, and the job gives 0.
- Cause: The command does not load the library, and no keeper watches its rank yet.
- Fix: The first node's [inventory](../writes-to-a-nodes-own-disk.md#the-inventory) has the file whoever wrote it, and the rank is stopped when it looks. [A remainder](a-moved-rank-misses-a-later-or-newer-file-on-its-first-nodes-own-disk.md) is open.

## Why it was open

The keeper's filter was put to this, and ends it for every watched rank. The rest was reasoned about, and not built.

| Option | Why not |
|---|---|
| Hold a rank that has run such a command unwatched | Python's `ctypes.util.find_library` runs `/sbin/ldconfig`, which is static, with an environment of its own. A plain import would hold a job for life |
| Watch from the start, or from the first command | The filter takes a set-user-ID program's rights away, so a job that never moves would be stopped at its `sudo` or `mount` |
| Search the disks for what has changed since the command | It needs a walk of `/`, and any other job of the user's would hold this one |

`--scratch` names the directory, and with `--snapshots` the move is refused.
