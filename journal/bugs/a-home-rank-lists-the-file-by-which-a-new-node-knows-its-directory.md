# A home rank lists the file by which a new node knows its directory

- Status: open
- Test: `tests/bugs/files/a-home-rank-lists-the-file-by-which-a-new-node-knows-its-directory`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: plain use, in a program that lists names with a dot while a node joins its job
- Promise: a rank finds what it would in an undisturbed run
- Shows: `ls -A` printed `.causeway-` and 16 random characters.
- Cause: to tell whether a node has home's very directories, the console keeps a file in each until that node has looked (`Marker` in crates/state/files/src/home/share.rs).
- Found by: a fixer (a model), in the control of [another case](a-home-rank-lists-the-served-mark-among-its-inputs.md)
- Regression: no. 3256a69 has it.

## Why it is open

No fix was tried. Hiding it from ranks that are not watched has [the same obstacles](a-rank-lists-its-detached-jobs-hidden-directory.md) as for a detached job's directory.
Comparing inodes, as for a read-only directory, needs no file, but knows only some shared file systems.
