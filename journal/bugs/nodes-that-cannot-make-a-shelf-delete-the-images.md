# A node that cannot make its shelf deletes the images, while run says that the job is kept

- Status: fixed
- Test: `tests/bugs/sites/disks/nodes-that-cannot-make-a-shelf-delete-the-images`
- Rank: 2 (model-labelled)
- Group: custody
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: A job that cannot go on keeps its safe snapshot, unless cancelled or a rank failed; `run` and `status` say how to resume. Shelved images last 72 hours, through any restart, and `resume JOB` gathers them.
- Shows: The nodes' disks have 1 GB free but no inode. `run` exits 75, "kept on its nodes". `resume` says "it has kept none of the job's images".
- The tester's cause: crates/state/mover/src/archive.rs:133 needs a new directory and links. daemons/agent/src/node/images.rs:162 only logs the failure, and the images are then discarded.
- The tester's remedy: Discard images only once they are shelved, and retry until then. Tell the log what each shelf really has.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: Images stay where they are, and are supplied from there, until a later try has shelved them. See [the design](../endings.md).
