# A command with no library sees other device and inode numbers after a move

- Status: open
- Test: `tests/bugs/moves/a-command-with-no-library-sees-other-inode-numbers-after-a-move`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a command under `env -i` whose numbers are kept across a move)
- Promise: a file keeps its device and inode numbers
- Shows: one file had other numbers in the cloud. A command with the rank's environment sees the same.
- Cause: the library translates for the programs that load it, and [the keeper for static ones](a-static-command-sees-other-inode-numbers-after-a-move.md). This is neither.
- Found by: a fixer (a model), as the rest of that bug

## Why it is open

The keeper could do the same for it, but must be sure that the library does not, or a number would be translated twice. The library may be loaded at any time, as by `dlopen`, and the keeper would have to read
the caller's mappings at each call. That was not tried.
