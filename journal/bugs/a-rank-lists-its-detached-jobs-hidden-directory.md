# A detached job's ranks at home find `.causeway-job-*` in their directory until they are watched

- Status: open
- Test: `tests/bugs/rollback/a-rank-lists-its-detached-jobs-hidden-directory`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: plain use, in a program that lists names with a dot
- Promise: a rank finds what it would in an undisturbed run
- Shows: `ls -A` in an empty directory printed the name.
- Cause: only the watch hides it, and that begins at the first snapshot or move.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it is open

A watch from the start would hide it, and slow the file calls of every detached job. Skipping the name in the library's `readdir` would miss `glob` and `fts`, and make `rm -r` fail on an older job's directory. Neither was tried. Before Linux 5.19 the watch cannot hide it either.
