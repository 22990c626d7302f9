# A replay silently reads a changed table among its node's libraries

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-reads-a-changed-table-among-its-nodes-libraries`
- Rank: 2 (model-labelled)
- Group: nodes-own-files
- Found by: a fixer (a model), from a known limit
- Promise: A rollback gives the result of an undisturbed run, or is refused.
- Shows: A rank reads a table in its node's own `/usr/local/lib`, the table changes, and the node is lost. The replay has the other bytes, with status 0.
- Cause: Answers about directories of programs and libraries are not noted (`RUNTIME` in crates/state/undo/src/places.rs). [Other data in `/usr`](a-replay-reads-a-changed-system-file-of-its-node.md) counts.

## What was tried

The bytes of all that a job reads in its node's `/usr` and `/etc` were made to count. This script passed, and so did [that for `/etc`](a-replay-reads-changed-settings-in-its-nodes-etc.md) and that of a patched Perl.
Then a rank ran `id` and `ls -l` after a snapshot, and its node was lost. Each cell is one run.

| The next node has | As it is | With the change |
|---|---|---|
| One more account in `/etc/passwd` | Status 0 | Status 1 |
| Another `libselinux.so.1` | Status 0 | Status 1 |

Nodes often differ so, and a job must outlive a node there. The change was undone. Leaving out code and a list of the machine's own files would narrow it, but each file that the list missed would end an ordinary job. That was not built.

## The fix

The narrower change was built after all (`crates/state/access/src/system.rs`). Code is known by its name (`*.so`, `*.so.*`) or its directory (`bin`, `sbin`, `libexec`, `__pycache__`), and no longer by lying below a `lib`.
Reading a file's first bytes would be more exact, but the loader also opens names that are absent, and a console that judges another host's answers has no file to read.
What describes a machine comes from the list that a cloud's view already had, so there is one list. It got a second part for what updates rewrite, such as `ld.so.cache`.

The price stands: a file in `/etc` that is a machine's own, is missing from the list, and differs on the next node stops the job. That is now loud, keeps the job, and names `--feed`.
