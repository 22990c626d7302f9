# Compressing a finished file under its own name, just before a loss, stops the job

- Status: fixed
- Test: `tests/bugs/recovery/undo/compressing-finished-output-in-place-ends-the-job-at-a-loss`
- Rank: 2 (model-labelled)
- Group: own-names
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: Finished output may be moved, compressed or packed at any time, and the archive stays whole.
- Shows: `gzip <f >tmp && mv tmp f`, the usual way for netCDF, and then a lost cloud node. `run` exits with 75, and `resume` with 1, also with `--feed`. Both blame a second writer. An archiver that leaves a link does the same.
- The tester's cause: crates/state/undo/src/clash.rs:287 counts any other file under a name that the job made as a clash (read).
- The tester's remedy: set a replacement of finished output aside, as `undone-N` does, and say so.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The clash could not be lifted, so the kept job was lost. `--feed` now has the file set aside, and the message says so. A loss in the seconds before the next snapshot still stops the job once, since nothing tells a compressed file from an edited one. See [the design](../gaps-in-the-rule-on-inputs.md#the-jobs-own-names).
