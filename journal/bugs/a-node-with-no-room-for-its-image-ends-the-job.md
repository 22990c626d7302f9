# One node that has no room for its own image ends the job, and a whole snapshot is deleted

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-node-with-no-room-for-its-image-ends-the-job`
- Rank: 1 (model-labelled)
- Group: ending
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A rank that cannot be rebuilt is tried elsewhere, then from home's copy, and then the job ends with the cause. A job that cannot go on keeps its safe snapshot, unless cancelled or a rank failed; `run` and `status` say how to resume.
- Shows: Status 1, "no snapshot is left to go back to", though three healthy nodes have it whole. `resume j` finds nothing.
- The tester's cause: membership/src/participant/images.rs:181 calls any failed fetch `lacks_image`. coordinator/rollbacks.rs:107 then counts the snapshot as spent, and stranding.rs:41 gives up without shelving.
- The tester's remedy: Tell "the holders have none" from "this node could not take it". Shelve in every doubt.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: As the tester says.
- Fix: A fetch that lacks room counts against the node, so the rank goes elsewhere. See [the design](../endings.md).
