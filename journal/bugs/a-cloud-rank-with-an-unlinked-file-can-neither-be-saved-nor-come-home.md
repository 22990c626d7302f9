# On NFS, a cloud rank's unlinked scratch file refuses every snapshot and `shrink`

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-cloud-rank-with-an-unlinked-file-can-neither-be-saved-nor-come-home`
- Rank: 2 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: plain use
- Promise: A running job spans firewalled clusters, and grows and shrinks across them, with no restart or code change. `auto` protects from the first rank outside home, `SECONDS` from the start; `set --snapshots off` drops snapshots.
- Shows: both are refused with "(deleted), which still has another name: it has been renamed or replaced". The cloud cannot be released while the file is open.
- The tester's cause: the console has it open, so NFS renames it to `.nfs...` and it keeps one link. The mount shows the old name as deleted, so crates/library/checkpoint/src/descriptors/mod.rs:243 (`has_name`) counts that link.
- The tester's remedy: home leaves NFS's hidden name out of link counts and listings, as it does the journal's.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: as the tester said
- Fix: the console leaves NFS's hidden name out of a file's link count
