# A snapshot is still called safe when all its images are gone, and no new one is taken

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-snapshot-is-still-called-safe-when-all-its-images-are-gone`
- Rank: 2 (model-labelled)
- Kind: false status, and then the job is lost
- Takes: an unusual case. Three neighbouring agents restart together with emptied state directories, as when `--state` is a systemd `RuntimeDirectory` and all units are restarted. A node then dies before the next snapshot by the clock. Restarts 3 s apart are repaired, and right
- Promise: R1, R5, R6; the old manual's `deployment.md`, "Only a registrar's `--state` must last"
- Shows: 25 s after the restart no node has an image, `run` has said nothing, and `status` says "snapshot 2 is safe". One lost node then ends the job: "cannot get the image of rank 0 (from home-2: it has lost its copy)". All ranks had lived through the restart, so a new snapshot would have saved it.
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: an agent fetches its lost images again, but the leader heeds a failure only for a snapshot that is being taken or sent home (`next_of_snapshots`, crates/control/membership/src/coordinator/snapshots.rs) (read).
- The tester's idea for a fix: when a holder cannot get an image of the safe snapshot or of home's copy, record that as trouble and make a new snapshot due.
- Regression: no. The last landed code has it too.
- Found by: the operator tester (a model)

## Fix

The tester's cause was right. A holder now reports any image of a safe snapshot that it cannot get again. The leader then takes a new snapshot at once, or refreshes home's copy if it was that. An entry in the log for the damage was not needed, as the report stands until the snapshot is replaced. If the new one fails, `run` and `status` say why.
