# A statically linked command sees other device and inode numbers after a move

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-static-command-sees-other-inode-numbers-after-a-move`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a static command whose numbers are kept across a move)
- Promise: a file keeps its device and inode numbers
- Shows: one file had other numbers in the cloud. A dynamic command sees the same.
- Cause: the library translates the numbers, and a static program does not load it.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

A stop at a static command would catch any Go tool, and so a model that archives its output with one. A mount could show home's inode numbers, but the kernel chooses its device.

So the keeper translates. The guess had been that this costs a wake-up for each `fstat`, but a rank with mounts or snapshots already shows its keeper every `stat` and listing.
For a moved rank the keeper now reads the caller's auxiliary vector. If that names no interpreter, it makes the call itself, and applies the rules that the rank has left for its commands.
The restorer and the loader name none either, and are left out, or their numbers would be translated twice.

Debian's static `busybox` described 200 files and some links at home, in a cloud 10 ms away, and on a second node at home. All three lists were equal, and equal to those of a dynamic `stat`, with root and without, twice each.
With the release the cloud's differed. There the listing took 8.4 and 9.1 s, and now 8.6 and 9.5 s, on a busy machine.

These still see the node's own numbers:

- A static command in a container, or one that names a file through another process's `/proc`. That path means another file to the keeper.
- One on a node with no mounts, in a job with no snapshots. Its filter hides `fstat`, and translating only the other calls would give one file two numbers.
- [A dynamic command that has lost the library](a-command-with-no-library-sees-other-inode-numbers-after-a-move.md).

Closed files on Btrfs subvolumes, or behind a link to another file system, differ too, by the code; neither was run.
