# Rebuilding the program while a job runs in a cloud makes the next loss of a node end the job

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/rebuilt-program-makes-a-cloud-ranks-rollback-fail`
- Rank: 1 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: R1, R6; the old manual's `moving.md` keeps "mapped files that have been deleted or replaced, such as a rebuilt program"
- Shows: `./model` lies in the job's directory and has ranks in a cloud. The user compiles it again, and a cloud node is lost. Expected: a rollback, as with ranks at home or a program outside the job's directory (both tried, both right). Got: "its mapped file model has just been replaced" for the safe snapshot and for home's copy, and status 1. The whole run is lost, while `status` showed a safe snapshot.
- Repeats: 3 of 3 runs; the control (no rebuild) is right in 3 of 3.
- The tester's cause: crates/state/mover/src/source.rs:186 leaves mapped files in served directories out of a cloud rank's survey, so a snapshot neither hashes nor stores them, as it does all others (saving.rs `keep_image`). The restorer then maps home's new file, and library/checkpoint/restorer/memory.rs:81 refuses it (read). In a move "try again" mends this; a rollback has no other try.
- The tester's idea for a fix: keep served mapped files for as long as a snapshot needs them, by a link in home's journal or in the holders' stores. The same holds for libraries and Python extension modules in the job's directories.
- Found by: the rollback tester (a model)

Served files were left out of a cloud rank's manifest. Those with an executable mapping are now hashed and stored with the snapshot like all other code, and a rollback maps the stored copy. It costs each holder one copy of the job's program and libraries. See [What a stopped rank needs](../what-a-stopped-rank-needs.md).
