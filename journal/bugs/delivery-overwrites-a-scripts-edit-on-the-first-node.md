# The job's end overwrites a script's edit of a temporary file that the moved rank never touched again

- Status: fixed
- Test: `tests/bugs/files/temporary/delivery-overwrites-a-scripts-edit-on-the-first-node`
- Rank: 1 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Moves and rollbacks replace or remove only the job's own temporary files. Files left at the end reach the first node; past 256 MiB, or if the name is taken, `run` says where they are.
- Shows: status 0, no word, and the script's appended line is gone.
- The tester's cause: `temporary/src/delivery.rs:147` knows the job's file by inode and birth alone, and checks its time of change only after a suspension
- The tester's remedy: replace or remove a file only while it has the seal with which the rank left it
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the first node had no record of how the rank had left the file, so it could not tell who had changed it
- Fix: it notes each departure, and wants no file that the rank has not changed since
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
