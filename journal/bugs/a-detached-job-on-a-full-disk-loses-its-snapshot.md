# A detached job whose disk is full for 30 s ends and loses its safe snapshot

- Status: fixed
- Test: `tests/bugs/sites/disks/a-detached-job-on-a-full-disk-loses-its-snapshot`
- Rank: 1 (model-labelled)
- Group: ending
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A job that cannot go on keeps its safe snapshot, unless cancelled or a rank failed; `run` and `status` say how to resume. With both standbys lost too, the job ends after 30 s and is kept if it has a snapshot; a full output disk ends it after 30 s.
- Shows: `attach` exits 1 with ENOSPC. With room again, `resume j` finds nothing, though three nodes had the images.
- The tester's cause: crates/daemons/console/src/spool.rs:126 gives up, and book.rs:203 sends `GiveUp`, which shelves nothing.
- The tester's remedy: Shelve at every ending that is neither a cancel nor a rank's failure. Shelving and its handover must need no new room.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says. Once the job was shelved, `resume` still failed.
- Fix: The job is shelved. The script turned right with later changes to shelves and the console; which one did it was not traced. See [the design](../endings.md).
