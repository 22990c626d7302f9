# A temporary file that `posix_spawn` opened for a command does not follow its rank

- Status: fixed
- Test: `tests/bugs/files/temporary/file-that-posix-spawn-opened-stays-behind`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (a file action makes a private or large scratch file, before the rank's first move or snapshot)
- Promise: a temporary file that a rank or its command wrote follows it
- Shows: the move was done, and the job was then killed (137): it used a file "which stayed on a node that it has left".
- Found by: the moves tester (a model), as a guess in [another bug](file-of-a-command-with-its-own-environment-stays-behind.md). A fixer (a model) wrote the script.

## The fix

- Cause: The C library opens that file in the child without calling `open`, so the ledger never had it.
- Fix: The library notes the name in `posix_spawn_file_actions_addopen`, if it is [free and to be created](a-failed-posix-spawn-sends-an-outsiders-private-file-to-a-cloud.md).
- Cost: One look-up of the name's directory for each such action.
- Left: A relative name is taken from the rank's directory, even after an action that changes the child's.
