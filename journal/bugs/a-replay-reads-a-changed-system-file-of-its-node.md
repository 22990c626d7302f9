# A replay silently reads a changed file in its node's own `/usr`, `/lib` or `/etc`

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-reads-a-changed-system-file-of-its-node`
- Rank: 2 (model-labelled)
- Group: unseen
- Found by: a reader of the manual's limits (a model)
- Kind: wrong answer
- Shows: the replay has the other bytes, with status 0.
- Cause: those answers are not noted, since nodes may differ there.

[2b934b00](../work-set-aside.md) counts all of `/usr` but three caches. That was read and not taken: a cloud rank's commands come from the console's `/usr`, so after a lost cloud any site whose login node
has other packages than its compute nodes would have its replay stopped. Only [`/usr/local/share`](a-replay-reads-a-changed-table-in-its-nodes-usr-local.md) counts now.

## The fix

Of a node's own `/usr`, the bytes of what the job reads now count, as for the tables of ecCodes or PROJ in `/usr/share`. Lookups and listings do not, nor the times of a file of up to 1 MiB.

Directories of programs and libraries, locales, time zones and `/etc` still belong to the node, as they do after a move. Every command reads those, so one patched node would make each interval's answers disagree, and the job
would never have a snapshot to go back to. A table that is kept in `/usr/lib` is therefore still not watched.
