# After `mv out archive`, the user's own new file in `archive` ends the job at the next rollback

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-failed-rename-makes-a-false-clash`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: an ordinary fault
- Promise: R13, R1 (only a file that the job also changed is a clash)
- Shows: the job's command moves `out`, which holds `status`, into the directory `archive`. The user then writes `archive/status`, a name that the job never had. A node is lost. Expected: a rollback. Got: status 1, "archive/status holds more than the job wrote".
- Repeats: 3 of 3 runs; the control (`mv out archive/out`) is right in 3 of 3.
- The tester's cause: crates/state/undo/src/recorder.rs:231, `before_rename` (read). `mv` first tries `renameat2(out, archive, RENAME_NOREPLACE)`, which fails. The names below its target have been recorded by then as the job's.
- The tester's idea for a fix: record nothing for a rename that must fail, as when the target exists under `RENAME_NOREPLACE` or is a directory that is not empty.
- Found by: the leads tester (a model)

## The fix

The cause was as read. A record is still made before the call, but a name now counts only if a ledger says that some call changed it. Predicting this one failure would have left the others. See [Whose change is it?](../whose-change.md).
