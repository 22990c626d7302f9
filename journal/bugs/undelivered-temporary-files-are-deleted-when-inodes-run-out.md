# When the final delivery fills a scratch disk, the remaining results are deleted and run exits 0

- Status: fixed
- Test: `tests/bugs/sites/disks/undelivered-temporary-files-are-deleted-when-inodes-run-out`
- Rank: 1 (model-labelled)
- Group: custody
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: Files left at the end reach the first node; past 256 MiB, or if the name is taken, `run` says where they are. It exits 1 for a skipped `MPI_Finalize`, unprotected lost node, failed write or output, or unserved path.
- Shows: The rank wrote all 500 files. About 300 survive. `run` prints "could not be put on home-0", and exits 0.
- The tester's cause: Delivery copies each file, even on one disk, which uses up the inodes. The mark that would keep the rest then fails too (crates/state/temporary/src/delivery.rs:234), so journal.rs:327 removes them.
- The tester's remedy: Remove only what is marked as delivered. Rename on one disk. Fail the job otherwise.
- Repeats at 953f10fe: 3 of 3; control right 1 of 1
- Cause: keeping an instance needed a new mark, and removing it was the default
- Fix: an instance goes only if all of it was confirmed, and otherwise `run` exits 1
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
