# On NFS, a rollback misses a new input that the console's cache hides, and spoils the job

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-rollback-misses-a-new-input-that-the-consoles-cache-hides`
- Rank: 2 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A rollback runs only if every file-system answer since the snapshot (absence, path, `stat`, read, listing) still holds, feeds excepted. A stopped rollback ends the job with its cause, leaves the files as they were, and keeps the job (75).
- Shows: the user makes an optional input on another machine, and a node is lost. The rollback runs, the replay rewrites the result, and the job fails with 1, unresumable. Due: 75, files untouched.
- The tester's cause: crates/state/undo/src/inputs.rs (`Restored::survey`) forces a `stat` of each name, but not first of its directory, so the client's cached absence answers. `forget_names` (caches.rs:30) covers only changed names.
- The tester's remedy: pass noted inputs' directories through `ask_server` too.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: as the tester said
- Fix: the console first asks the server about each directory above a noted name, and each that was listed
