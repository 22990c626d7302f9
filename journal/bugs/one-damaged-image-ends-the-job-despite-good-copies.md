# One damaged image on a surviving node ends the job, though the other nodes could rebuild it

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/one-damaged-image-ends-the-job-despite-good-copies`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case
- Promise: R6 (the safe snapshot outlives any two nodes), R1; the old manual's `recovery.md`: "If a node cannot rebuild a rank, the rank is tried on another"
- Shows: six home nodes. Eight bytes of rank 0's image go bad on home-0's disk, and home-1 is lost. Four good shards remain. Expected: a rollback, as when home-0 is lost altogether. Got: "rank 0 cannot restart on home-0: ... the bytes arrived damaged" three times, always on home-0 and from the same file, and status 1.
- Repeats: 3 of 3 runs; the control (both nodes are lost) is right in 3 of 3.
- The tester's cause: crates/daemons/agent/src/node/images.rs:156 takes a local image that has a label as complete, and nothing drops it after its checksum fails. control/membership/src/participant/images.rs:169 reports that with `lacks_image` false, so each retry reads the same file (read).
- The tester's idea for a fix: on a bad checksum remove the local copy and fetch it again from the holders. An image is checked only when an agent restarts (`Archive::recover`), so `status` also calls a damaged snapshot safe.
- Found by: the rollback tester (a model)

A local copy was trusted for its label. A node now checks its copy's hash before it restores from it, and fetches it again if that is wrong. A node that is asked for a shard checks that first, since one bad shard would spoil the joined image. It costs one more read of each image in a rollback. Images are not checked while they lie idle.
