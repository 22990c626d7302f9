# A home rank lists the file by which a new node knows its directory

- Status: fixed
- Test: `tests/bugs/files/served/a-home-rank-lists-the-file-by-which-a-new-node-knows-its-directory`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: plain use, in a program that lists names with a dot while a node joins its job
- Promise: a rank finds what it would in an undisturbed run
- Shows: `ls -A` printed `.causeway-` and 16 random characters.
- Cause: to tell whether a node has home's very directories, the console keeps a file in each until that node has looked (`Marker` in crates/state/files/src/home/share.rs).
- Found by: a fixer (a model), in the control of [another case](a-home-rank-lists-the-served-mark-among-its-inputs.md)
- Regression: no. 3256a69 has it.

## The fix

A node now asks for the marker, and only if it cannot tell without (`Share::recognise`). It can if it lacks the directory, if it has one with another inode on a disk of its own,
or if it is at home and has the same inode under the console's kernel. That covers a cloud's nodes, unless they are clones of the console's host or have that path on a file server.
[For nodes that share a file server with the console the bug is still open](a-home-rank-lists-the-marker-of-a-node-that-shares-its-file-server.md).

Cost: a node that needs the marker takes one more round trip to the console, once for each job and timeline.
