# A statically linked command sees other device and inode numbers after a move

- Status: open
- Test: `tests/bugs/moves/a-static-command-sees-other-inode-numbers-after-a-move`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a static command whose numbers are kept across a move)
- Promise: a file keeps its device and inode numbers
- Shows: one file had other numbers in the cloud. A dynamic command sees the same.
- Cause: the library translates the numbers, and a static program does not load it.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it is open

The keeper would have to translate in its answer to `stat`, and to tell the library's calls from the others. That was not tried. Closed files on Btrfs subvolumes, or behind a link to another file system, differ too, by the code; neither was run.
