# A scratch directory that is a symbolic link on the cloud node is read-only there, and the job fails

- Status: fixed
- Test: `tests/bugs/files/temporary/a-scratch-directory-behind-a-link-in-a-cloud-fails-the-job`
- Rank: 2 (model-labelled)
- Group: scratch
- Found by: a tester (a model)
- Kind: crash
- Trigger: plain use
- Promise: A failed check or broken stream refuses the move with its cause, and the rank runs on.
- Shows: the move is done, the first write gives `EROFS`, and `run` exits 1
- The tester's cause: the node's own directories are mounted at their resolved paths (`files/src/remote/own_disk.rs`), and the view shows home's directory in the link's place (read)
- The tester's remedy: mount each at the path that the job names
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a cloud node resolved the path on its own disk, while its ranks follow home's links
- Fix: the console resolves it, and the node mounts its own directory at that path
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
