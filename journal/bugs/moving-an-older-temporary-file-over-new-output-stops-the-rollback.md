# `shutil.move` of an older temporary file over new output stops the rollback

- Status: fixed
- Test: `tests/bugs/recovery/undo/moving-an-older-temporary-file-over-new-output-stops-the-rollback`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A fixed-size job that loses a node rolls back, and a call that failed changed nothing.
- Shows: A rank moves a staged result from its temporary directory over a file that it has made since the snapshot. At a lost node the job ends with 75: "result.0 has been made, changed or removed by another process". None has run. A later `cp -p` onto any such name does the same.
- Cause: `before_deletion` in crates/state/undo/src/page.rs writes a `Line::Ending` with the time of the file, which stays when the rename fails with `EXDEV`. The copy then sets an older time, and `Lives::overfull` takes the ending for a later write by a stranger (read).
- Repeats: 3 of 3 at 85f2a334; the control is right, and so is 953f10fe.

## The fix

The cause was right. When the call is settled and the file still has its name, the line is erased.
