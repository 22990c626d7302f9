# A move silently drops a temporary file's access list, and opens the file to a user who was shut out

- Status: fixed
- Test: `tests/bugs/security/users/move-silently-drops-a-temporary-files-access-list`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (a list that names another user, as a default list on a site's scratch disk does)
- Promise: V13, V2 (the old manual's `moving.md`: it follows with its extended attributes)
- Shows: both nodes have ext4. Expected the list, or a refusal. Got a move that is done, no list, mode 644 and status 0.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/checkpoint/src/temporary/attributes.rs, `restore`, ignores a failure to set a list. It runs in a user namespace that maps only the rank's own user, where any other's id is invalid (read; the map was seen).
- The tester's idea for a fix: let the keeper set the list from outside the namespace, and refuse the move if that fails.
- Found by: the known tester (a model)

## The fix

- Cause: As the tester read it. A moved rank also reads such a list with -1 for each other user, so a second move would have failed too.
- Fix: The rank asks its agent, through its keeper, to read or set a list that names a user whom its namespace lacks. The keeper could not do it, since it may be in a namespace too. Any failure refuses the move by name. A list that the target's directory would pass on is taken away. Refusing alone would have made every snapshot at a site with a default list unrestorable.
- Cost: A target whose file system has no access lists takes no such rank.
