# On NFS, a cloud rank's append turns other writers' synced records into zero bytes

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-cloud-ranks-append-turns-other-writers-records-to-zeros`
- Rank: 1 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: An append lands once, and whole up to 1,020 KiB; races for a name have one winner; locks hold across all nodes. A change, also through a mapping, is seen after any later message, new name or lock; any change within a second.
- Shows: records that another machine appended, synced and closed 2 s earlier become zeros. Status 0, no word.
- The tester's cause: crates/state/files/src/home/open_file.rs:203 appends through the console's NFS cache; only writes at an offset get `NfsCache`. Its forced `stat` learns the new size and keeps the old page, and Linux widens the append to that page (read).
- The tester's remedy: send every write that shares a page with others' bytes round the cache, appends too, at a size just fetched.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: as the tester said
- Fix: the console appends with `O_DIRECT`, at the size that the server has just given
