# A rank with a file in a `$TMPDIR` that is a symbolic link at home cannot move to a cloud

- Status: fixed
- Test: `tests/bugs/files/temporary/a-scratch-directory-behind-a-link-at-home-keeps-its-rank-there`
- Rank: 2 (model-labelled)
- Group: scratch
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: plain use
- Promise: Temporary files that a rank or command wrote follow it, with mode, times, attributes, holes, links and inode number. A running job spans firewalled clusters, and grows and shrinks across them, with no restart or code change.
- Shows: the move is refused with "permission denied" on the link's target
- The tester's cause: the image names the file by the source's resolved path (`agent/src/job/temporary.rs:96`). The target makes only the directory that the job names, so that path lies in the read-only view
- The tester's remedy: name a temporary file by its directory's number and a relative path
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a cloud node resolved the path on its own disk, while its ranks follow home's links
- Fix: the console resolves it, and the node mounts its own directory at that path
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
