# A snapshot is called safe though it needs a staged input on its rank's own node

- Status: fixed
- Test: `tests/bugs/images/a-safe-snapshot-needs-an-open-input-on-the-node-that-it-is-to-outlive`
- Rank: 2 (model-labelled)
- Group: survey
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: `snapshot` returns when it is safe and synced; one also follows each resize and rollback. A safe snapshot outlives any two nodes, and a random third of a cloud 99 times in 100; a bad image is fetched again. A failed snapshot leaves the earlier one; `run` warns if there is none, after a move, or after four failures.
- Shows: a rank reads 70 MB that a script put in `/tmp`. `snapshot` succeeds, with no warning. When that node is lost, no other can restore the rank, and the job ends.
- The tester's cause: crates/library/checkpoint/src/descriptors/saved.rs:154 lists an open temporary file that does not follow as the target's to have. A snapshot has no target to ask.
- The tester's remedy: refuse the snapshot, or warn, when it needs a file on the node's own disk; or carry that.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## What was weighed first

The job is now kept, with the file's name, so it can be resumed once the file is staged again. These were weighed, and none was built:

| Way | Why not |
|---|---|
| Refuse the snapshot | A job that stages its forcing on every node would lose snapshots that are good |
| Carry the file in the image | Each rank would copy it in each snapshot |
| Stock it with the holders, as a mapped file is | This looks right. It needs a search for keys in large files, and a way to put the copy in a host's temporary directory and to remove it again |

## The fix

Before its image counts, a rank's node asks that image's holders in turn whether they have its open files from that node's own disk, or equal ones. If none has, `run` says once that the loss of that node would stop the job,
and names the file. An input that is staged on every node costs one question a rank, and brings no warning.

The snapshot is still taken, and `status` lists it as the safe one. To fail it was the plan, and is worse: the job would then end with the loss of any node, where it now outlives all but one and is kept for that one, and it could not be
suspended at the end of an allocation. The script asks for the warning, and that the job resumes once the input is staged again.
