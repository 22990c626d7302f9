# A rollback hangs, silently, while the user has a finished netCDF-4 file open in a viewer

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-hangs-while-a-viewer-has-finished-output-open`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: an ordinary fault
- Promise: R1, E17, R16 (a reader of a file is not under "What stops a rollback" in the old manual's `undo.md`)
- Shows: a model closes january.nc and goes on to February. The user opens the finished file read-only (ncview, xarray in a notebook), which an undisturbed job never notices. A cloud node is lost. Expected: the job runs on, or says what it waits for. Got: `run` prints "the job runs again, after a rollback of 0.2 s", `status` says running with rank 0 "(no answer)", and nothing ever runs, while the nodes are paid for. It ends with 0 as soon as the viewer is closed.
- Repeats: 3 of 3 runs; the control (no viewer) is right in 3 of 3.
- The tester's cause: crates/library/checkpoint/src/descriptors/locks.rs:172 and :187 (read; closing the viewer proves the wait). The file was open at the snapshot, so the restored rank must take HDF5's exclusive `flock` again. It queues with no limit, on the assumption that the holder is its own old copy. In a rollback the holder is HDF5's shared lock in the viewer. The wait (freeze.rs:151) comes after the rank has been counted as restored, so nothing times out or reports it. Home's copy may be an hour old, so any file finished in that time can do this.
- The tester's idea for a fix: in a rollback no old copy exists, so do not queue. Either run on without the lock (and take it when it is free), or say at once which file and process are in the way. Print "runs again" only once the ranks do. A move has the same unbounded wait if a reader takes the lock in the gap (K10).
- Found by: the user tester (a model)

A restored rank queued for its lock after it had reported that it was whole, so nothing said what it waited for. In a rollback it now takes its locks first. After 2 s `run` names the file, and it says "runs again" only once the ranks do.

Running on without the lock, as the tester proposed, would let the viewer read a file that the rollback has cut back and the rank is writing.
