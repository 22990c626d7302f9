# Clearing a shared scratch disk kills a job that has written in a cloud

- Status: fixed
- Test: `tests/bugs/files/temporary/clearing-a-shared-scratch-disk-kills-a-job-that-has-written-in-a-cloud`
- Rank: 2 (model-labelled)
- Kind: a false stop of the job
- Takes: plain use, and a move
- Promise: a running job grows and shrinks with no change to its code
- Shows: home's nodes share `$TMPDIR`, and a rank has written there from a cloud. Another ran `rm -rf $TMPDIR/*`, and was stopped.
- Cause: a listing showed the mover's files, `rm` calls `stat` on each argument, and any look at a file on another node stopped the job. So did a listing with more such names than fit in one call.
- Regression: yes, of [the fix for an unseen write](a-write-is-unseen-on-the-shared-scratch-disk-that-its-rank-has-left.md). Ranks that began on one node were stopped before that too.
- Found by: a tester (a model)

## The fix

The keeper answers `stat` with what the writer's node finds. A listing gives the other nodes' names over as many calls as they need, in the order of their hashes, and the descriptor's position holds the next hash.
A rank that has left may also `stat` and remove what another has written on its first node.

- Cost: each call of a listing asks the other nodes again. The questions between agents have new fields. A rank's ticket for its first node now also removes the job's own files there.
- Left: `stat` still stops the job on a kernel before 5.19, and so does `access`.
