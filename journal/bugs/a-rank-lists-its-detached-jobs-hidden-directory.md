# A detached job's ranks at home find `.causeway-job-*` in their directory until they are watched

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rank-lists-its-detached-jobs-hidden-directory`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: plain use, in a program that lists names with a dot
- Promise: a rank finds what it would in an undisturbed run
- Shows: `ls -A` in an empty directory printed the name.
- Cause: only the watch hides it, and that begins at the first snapshot or move.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

- Fix: The library's `readdir` and `scandir` leave such names out at the top of the job's directories, as the watch does. That covers shells, Python, `ls`, `find`, `cp` and `tar`. Deeper down they show, so `rm -r` still removes an older job's directory.
- Cost: One comparison for each entry. As under the watch, a rank cannot remove one of its job's own directories while that holds such a name.
- Not kept: A watch from the start, which would slow the file calls of every detached job, and stop its set-user-id commands.
- Left: [Listings that pass the library by](nftw-finds-a-detached-jobs-hidden-directory.md).
