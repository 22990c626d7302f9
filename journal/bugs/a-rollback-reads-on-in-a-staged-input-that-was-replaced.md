# A rollback must not read on in a staged input that was replaced

- Status: fixed
- Test: `tests/bugs/files/temporary/a-rollback-reads-on-in-a-staged-input-that-was-replaced`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a fixer (a model), as a guard for [a fix that was undone](replacing-a-finished-input-bars-its-reader-from-its-first-node.md)
- Promise: A fault never gives a wrong answer.
- Shows: Nothing, before or after that fix. It would show if a restore left a script's new file under the name of an input that the rank has open.
