# `ls -A` in a home rank prints the marker of a node that has its directory

- Status: fixed
- Test: `tests/bugs/files/served/ls-at-home-prints-the-marker-of-a-node-that-has-its-directory`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: plain use, in a program that lists names with a dot while a node on the same file server joins the job
- Promise: a rank finds what it would in an undisturbed run
- Shows: `.causeway-` and 16 random characters.
- Found by: a fixer (a model). It is the plain part of [a bug that is still open](a-home-rank-lists-the-marker-of-a-node-that-shares-its-file-server.md).
- Regression: no. 3256a69 has it.

## The fix

- Cause: Nothing hid that name.
- Fix: The marker is now `.causeway-job-marker-*`, which the watch, the file service and [the library](a-rank-lists-its-detached-jobs-hidden-directory.md) all leave out.
- Cost: None. A node is told the name, so the protocol stays.
