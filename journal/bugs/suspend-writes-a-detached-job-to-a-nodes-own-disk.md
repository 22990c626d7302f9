# `suspend --to` ends a detached job and succeeds, but writes it to a node's own disk

- Status: fixed
- Test: `tests/bugs/recovery/kept/suspend-writes-a-detached-job-to-a-nodes-own-disk`
- Rank: 2 (model-labelled)
- Group: custody
- Found by: a tester (a model)
- Promise: `suspend` copies the job into a directory and prints that; if it fails, the job runs on (the old manual's `recovery.md`). Only `--help` says that the console must see the directory.
- Shows: the directory is on the login host's own disk, as one in `/tmp` would be. `suspend` exits with 0 and prints it, and it is empty. The only copy is on a node that `suspend` does not name, and that `drain` calls free to switch off.
- Cause: (read) the console makes the path on its own host (`Directory::create`). `crates/tools/cli/src/suspend.rs` never checks that both see one directory.
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: `suspend` makes a file there, and the console refuses if it does not find that. See [the console's record](../the-consoles-record.md)
