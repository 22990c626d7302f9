# A replay silently reads changed settings in its node's `/etc`

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-reads-changed-settings-in-its-nodes-etc`
- Rank: 2 (model-labelled)
- Group: nodes-own-files
- Found by: a fixer (a model), from a known limit
- Promise: A rollback gives the result of an undisturbed run, or is refused.
- Shows: A rank reads a file in its node's own `/etc/opt`, the file changes, and the node is lost. The replay has the other bytes, with status 0.
- Cause: No answer about `/etc` is noted (`MACHINES` in crates/state/undo/src/places.rs).
- Tried: [Counting those bytes](a-replay-reads-a-changed-table-among-its-nodes-libraries.md#what-was-tried) ended a job whose next node had one more account.
- Fix: [The bytes count](a-replay-reads-a-changed-table-among-its-nodes-libraries.md#the-fix), but for the files that describe a machine.
