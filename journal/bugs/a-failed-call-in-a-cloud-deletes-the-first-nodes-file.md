# A moved rank's failed `rename` deletes an earlier job's file on its first node

- Status: fixed
- Test: `tests/bugs/files/temporary/a-failed-call-in-a-cloud-deletes-the-first-nodes-file`
- Rank: 2 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: Moves and rollbacks replace or remove only the job's own temporary files.
- Shows: `rename("draft", "/tmp/restart")` gives `EXDEV`, as at home. At the end home's `/tmp/restart` is gone, with status 0 and no word
- The tester's cause: the write claim is granted before the call (`temporary/src/guard/uses.rs:77`). `deliveries.rs:150` takes a claimed name that is absent for one that the rank removed
- The tester's remedy: deliver a removal only if a removal of that very file is recorded
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a claimed name that was free passed for a removal
- Fix: the keeper marks a name that a call is about to take over, and only a real removal clears that. A marked, free name is not delivered, its claim does not travel, and a look at it stops the job
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
