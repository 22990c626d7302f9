# After a `--files` directory is replaced, cloud ranks read and overwrite the old one

- Status: fixed
- Test: `tests/bugs/files/served/a-swapped-served-directory-goes-on-being-served`
- Rank: 1 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: A call acts on what its path or descriptor names at home, also after renames; a lost node's locks and leases end. A change, also through a mapping, is seen after any later message, new name or lock; any change within a second.
- Shows: status 0. Two seconds after `mv data data.yesterday; mkdir data`, the home rank reads NEW and the cloud rank OLD. Its output overwrites a file in `data.yesterday`
- The tester's cause: `Tree::new` (`files/src/home/tree.rs:91`) opens each root once, and `Tree::open` resolves below that descriptor for good
- The tester's remedy: check a root's identity as any directory's, and follow the path or fail the job by name
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: as the tester said
- Fix: before each call by path, home checks that the root's path has not passed to another directory, and else stops the job by name. Following the path was rejected: a mount has one top for the path and for a working directory there, and a rank that is in the old directory would overwrite files of the new. `--files` of the directory above serves both
