# A replay must not read a staged input that was replaced after its use

- Status: fixed
- Test: `tests/bugs/files/temporary/a-replay-reads-a-staged-input-that-was-replaced-after-its-use`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a fixer (a model), as a guard for [a fix that was undone](replacing-a-finished-input-bars-its-reader-from-its-first-node.md)
- Promise: A rollback runs only if the job's inputs are as it found them.
- Shows: Nothing, before or after that fix. The first node's note of the rank's look stops the replay.
