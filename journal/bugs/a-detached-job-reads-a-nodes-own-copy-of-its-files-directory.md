# A detached job silently serves a node's own directory in place of the one that `--files` names

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-detached-job-reads-a-nodes-own-copy-of-its-files-directory`
- Rank: 2 (model-labelled)
- Group: identity
- Found by: a tester (a model)
- Promise: `--files` is served at the same path, and `--detach` changes only where the console runs (the old manual's `files.md`, the old manual's `detached.md`).
- Shows: `--files` names a directory on the login host's own disk, and the nodes have an older one at that path. The cloud rank reads the old input, its result goes to the console's node, and the job exits with 0. Without `--detach` both are right.
- Cause: (read) the console resolves the command line again on its node (`Served::find`). Only the spool, in the first program's directory, shows that it sees what `run` saw. The same goes for programs, `--history` and a later `--wdir`, which were not tried.
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: `run` gives the console the inode and disk of each `--files` directory, and a node that has another there cannot be the console. Programs, `--history` and a later `--wdir` are not compared.
