# A paused node that returns removes a temporary file from under the rank that replaced its own

- Status: fixed
- Test: `tests/bugs/files/temporary/paused-node-removes-the-live-ranks-temporary-file`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R9 (nothing of an abandoned timeline arrives, even from a node that returns), R1
- Shows: `$TMPDIR` is on storage that home's nodes share, as the old manual's `moving.md` allows. Each rank keeps a value in a file there, and later reads and unlinks it. home-1 is paused, the job rolls back, and home-1 resumes while the job runs on. Expected: `ok`. Got: the old copy of rank 1 unlinks the file, the live copy finds it gone, and the job exits with 0 and a wrong result.
- Repeats: 4 of 4 runs (2 of 3 with one rank on the node, as it races the agent); the control (the node is killed instead of resumed) is right in 5 of 5.
- The tester's cause: crates/state/undo/src/recorder.rs:180 (read). For a name in an exempt (temporary) directory `page` returns before `read_notices`, so unlink, rename, mkdir and create are never checked against the timeline; only edits of existing files are. The temporary guard (witness.rs `before_naming`) has no fence, and even writes its records first.
- The tester's idea for a fix: read the notices first for every call that changes a name, before the guard and whether or not the change is recorded. Cloud nodes that share a scratch disk have no fence at all.
- Found by: the rollback tester (a model)

## The fix

The cause was as read. The keeper now checks the timeline before every call that may change a name or a file, ahead of the guard of temporary files and whether or not the change is recorded. It costs one read of the notice for each such call. A node that does not reach the job's directories has no notice to read, so cloud nodes that share a scratch disk are still not fenced there.
