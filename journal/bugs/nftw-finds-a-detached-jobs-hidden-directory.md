# `nftw` finds a detached job's hidden directory until the rank is watched

- Status: open
- Test: `tests/bugs/recovery/undo/nftw-finds-a-detached-jobs-hidden-directory`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a home rank walks the top of its directory with `nftw`, before the first snapshot or move)
- Promise: a rank finds what it would in an undisturbed run
- Shows: the walk of an empty directory gave `.causeway-job-*`. By the code, so would the C library's own `fts`, its `glob` of `.*`, and a static command.
- Cause: these do not call the `readdir` [that hides the name](a-rank-lists-its-detached-jobs-hidden-directory.md).
- Found by: a fixer (a model), who made that fix
- Regression: no. 3256a69 has it.

## Why it is open

Only a watch from the start covers them all. It would slow the file calls of every detached job and stop its set-user-id commands, and before Linux 5.19 it cannot hide a name. It was not built.

Elastic jobs now have that watch, and with `--elastic` the script is right. It stays off for the others, since it would take `io_uring` and set-user-id commands from jobs that never walk their directory.
