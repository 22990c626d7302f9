# A file that `run` calls kept is deleted, if its scratch directory was made for the job

- Status: fixed
- Test: `tests/bugs/files/temporary/a-kept-file-is-deleted-with-a-tmpdir-that-the-node-lacked`
- Rank: 1 (model-labelled)
- Group: scratch
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Files left at the end reach the first node; past 256 MiB, or if the name is taken, `run` says where they are.
- Shows: status 0 and "kept on east-0, such as /proc/11/root/…". No node has the file, and home's older version is removed too
- The tester's cause: the instance lies in the view's backing (`namespace.rs:78`), which `remove_view` (`agent/src/job.rs:180`) deletes whatever `Journal::keep` (`delivery.rs:232`) has marked
- The tester's remedy: move kept files to a lasting place, and name that, before anything is removed
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a missing scratch directory lay in the view's folder in the agent's state
- Fix: it lies in the job's store in `/var/tmp`. It stays if it holds files, and `run` says where
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
