# Parted neighbours that have both opened a staged file for writing each read their own

- Status: fixed
- Test: `tests/bugs/moves/parted-neighbours-that-both-change-a-staged-file-each-read-their-own`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: a move, and two ranks of one node that open a job script's file for writing before either changes it
- Promise: docs/moving.md ("all ranks there are checked against what they would have found had nobody moved")
- Shows: the second rank changes the file. The first opens it again, and reads the old bytes, with status 0.
- Cause: (read) an open for writing passes if the other's copy has the same version, since Fortran opens its inputs so. Each rank is then the writer of its copy, and a writer does not ask.
- Regression: no. On 3256a696 the script also reads the old bytes, with status 0.
- Found by: a fixer (a model)

## The fix

A rank that opens a staged file for writing tells its former neighbours' nodes which version it took. The name is then *forked* there (crates/state/temporary/src/guard/forks.rs).
A writer of a forked file asks at each later use, and is stopped if another copy has changed to bytes that its own lacks.

| Way | Why not |
|---|---|
| Make such files twins | Fortran ranks that keep one input open would be stopped |
| Mark the name where it is opened | A file that only one rank writes would wait through a cut |
| Stop at any difference | The rank that alone has changed the file reads the right bytes |

- Cost: each use of a forked file but `stat` and `unlink` asks the nodes that have it, and waits through a cut.
- Left, by reading: `stat` and a descriptor that is open already show the node's own copy, and `unlink` removes only that. Off a shared disk, a rank that moves on is not checked until another has used the name.
