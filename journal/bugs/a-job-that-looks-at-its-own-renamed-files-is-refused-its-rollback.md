# A job that looks at its own renamed files is refused its rollback, and another process is blamed

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-job-that-looks-at-its-own-renamed-files-is-refused-its-rollback`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. A rollback runs only if every file-system answer since the snapshot (absence, path, `stat`, read, listing) still holds, feeds excepted.
- Shows: status 75, "has been made, changed or removed by another process". Nobody else touched the file
- The tester's cause: crates/state/undo/src/inputs/looks.rs:84 pairs an older `stat` with a later count of the journal's links. If the console removes its link in between, the old time of change is noted, and the next look differs
- The tester's remedy: take both from one steady look (`patches/dropped-link.diff`)
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the console had dropped the journal's link between a look at the file and the count of such links. `Stores::own_links` now looks again, for all its callers.
