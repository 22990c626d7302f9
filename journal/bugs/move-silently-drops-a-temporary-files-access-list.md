# A move silently drops a temporary file's access list, and opens the file to a user who was shut out

- Status: open
- Test: `tests/bugs/trust/move-silently-drops-a-temporary-files-access-list`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (a list that names another user, as a default list on a site's scratch disk does)
- Promise: V13, V2 (docs/moving.md: it follows with its extended attributes)
- Shows: both nodes have ext4. Expected the list, or a refusal. Got a move that is done, no list, mode 644 and status 0.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/checkpoint/src/temporary/attributes.rs, `restore`, ignores a failure to set a list. It runs in a user namespace that maps only the rank's own user, where any other's id is invalid (read; the map was seen).
- The tester's idea for a fix: let the keeper set the list from outside the namespace, and refuse the move if that fails.
- Found by: the known tester (a model)
