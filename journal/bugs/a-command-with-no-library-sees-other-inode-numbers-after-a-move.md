# A command with no library sees other device and inode numbers after a move

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-command-with-no-library-sees-other-inode-numbers-after-a-move`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a command under `env -i` whose numbers are kept across a move)
- Promise: a file keeps its device and inode numbers
- Shows: one file had other numbers in the cloud. A command with the rank's environment sees the same.
- Cause: the library translates for the programs that load it, and [the keeper for static ones](a-static-command-sees-other-inode-numbers-after-a-move.md). This is neither.
- Found by: a fixer (a model), as the rest of that bug

## The fix

The keeper translates for it as for a static command. It must be sure that the library does not, or a number would be translated twice.

| Test | Verdict |
|---|---|
| The library is not among the caller's mappings | It costs each call a reading of those, is true of every command while it loads, and may be true of a restored rank, whose library can be plain memory |
| `/proc/PID/environ` lacks the preload | Programs overwrite that to set their titles |
| **The same, at the first call after an `exec`** (built) | That call is the loader's. The verdict is kept under the auxiliary vector, which forks share. Only such a command has its mappings read, in case it links the library by itself |

A command that loads the library later, by `dlopen`, sees the node's numbers from then on.
