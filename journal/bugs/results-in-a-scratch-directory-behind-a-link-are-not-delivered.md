# If `$TMPDIR` lies behind a symbolic link at home, nothing in it is delivered

- Status: fixed
- Test: `tests/bugs/files/temporary/results-in-a-scratch-directory-behind-a-link-are-not-delivered`
- Rank: 1 (model-labelled)
- Group: scratch
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Files left at the end reach the first node; past 256 MiB, or if the name is taken, `run` says where they are.
- Shows: status 0, and "kept on east-0". If the cloud lacked the directory, that copy is deleted too
- The tester's cause: each node resolves the path by itself (`agent/src/job/temporary.rs:96`), so the first node does not know the cloud's spelling, and `receive_piece` (`delivery.rs:137`) refuses it
- The tester's remedy: name a temporary file by its directory's number and a relative path, in images, claims and deliveries
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a cloud node resolved the path on its own disk, while its ranks follow home's links
- Fix: the console resolves it, and the node mounts its own directory at that path
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
