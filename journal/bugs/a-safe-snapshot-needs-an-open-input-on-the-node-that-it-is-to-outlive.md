# A snapshot is called safe though it needs a staged input on its rank's own node

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-safe-snapshot-needs-an-open-input-on-the-node-that-it-is-to-outlive`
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

Before its image counts, a rank's node asks that image's holders whether they have its open files from that node's own disk, or equal ones. For a cloud's rank it asks three holders of home's copy too, which is only a sample of a large home.
If one lacks a file or does not answer, the node reports that with its vote, and the log keeps it with the snapshot (format 9). An input that is staged on every node costs one question for each rank and holder.

| Who reads the log | Does |
|---|---|
| `snapshot`, `status --request` | End as incomplete, with 1 |
| `status`, `run` | Name the node and the file, and give no safe snapshot |
| A drain or shrink | Holds the node until a snapshot, and a copy at home, do without it |
| The wait for a silent node | Lasts the whole time-out |
| A rollback | Is tried all the same, since the file may have been staged since. If it fails, the job is kept |

| Also weighed | Against |
|---|---|
| Fail the snapshot, which was the plan | The job would end with the loss of any node, and could not be suspended at the end of an allocation |
| Only warn in `run`, which was built first | `snapshot` gave 0 and `status` said "safe". No drain could know of it |
| Be content with one holder that has the file, as that first version was | A rollback gives up after three holders, of up to 31, and a safe snapshot is to outlive two nodes |
| Count the images as lost with their owner | The job could not be kept, though staging the file again is all that it needs |
