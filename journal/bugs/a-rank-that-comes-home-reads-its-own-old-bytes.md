# On NFS, a rank that comes home from a burst reads the bytes that it has overwritten

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-rank-that-comes-home-reads-its-own-old-bytes`
- Rank: 1 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: A moved job ends with the bits of an undisturbed run.
- Shows: it writes `new` in the cloud, syncs, moves back and reads `old`, in a page that nobody else uses. Status 0.
- The tester's cause: a neighbour has kept the file open for writing, so the node's client keeps its pages through the new copy's `open`. `drop_pages_of_open_files` (crates/state/undo/src/caches.rs:116) exists for this, but crates/daemons/agent/src/job/setup.rs:210 runs it only after rollbacks, for undone files.
- The tester's remedy: whenever a rank arrives on a node, drop the cached pages of the job's files that are open there.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: the target's NFS client had older names and pages
- Fix: [while the job is spread, keepers go round the cache](../ranks-on-nfs.md). After any arrival, each file and directory is checked at its first use
