# What a rank leaves in `$TMPDIR` is silently deleted if it began on a cloud node that lacks that directory

- Status: fixed
- Test: `tests/bugs/files/temporary/a-rank-that-began-in-a-cloud-loses-what-it-left-in-tmpdir`
- Rank: 1 (model-labelled)
- Group: scratch
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Files left at the end reach the first node; past 256 MiB, or if the name is taken, `run` says where they are.
- Shows: status 0, no word, and no node has the file
- The tester's cause: the directory is backed by the view's folder (`files/src/remote/namespace.rs:78`), which `remove_view` (`agent/src/job.rs:180`) deletes. A host on its first node delivers nothing
- The tester's remedy: keep and report a made directory that is not empty, or deliver it home
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a missing scratch directory lay in the view's folder in the agent's state
- Fix: it lies in the job's store in `/var/tmp`. It stays if it holds files, and `run` says where
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
