# After a console dies in `suspend`, the job can never again be kept in its default directory

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-console-lost-in-suspend-blocks-every-later-keeping`
- Rank: 2 (model-labelled)
- Group: custody
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: `suspend` writes a directory, prints it and ends the job with 75; if it fails, the job runs on. A console silent for 3 s is replaced: with no mounts nothing is lost or repeated; otherwise the job rolls back.
- Shows: `suspend` says "try again". Every later try fails with "directory not empty", for a hidden directory. A refused rollback uses the same path, and would lose the job (read).
- Cause: console/src/kept.rs:342 needs an empty directory, and kept/shelved.rs:25 names it for the job's first console. Nobody clears the dead console's half.
- The tester's remedy: Write under a private name and rename when whole. A new console clears its predecessors' drafts.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a directory in the making has a marker that names its job, whose next console clears it. See [the console's record](../the-consoles-record.md)
