# A snapshot that is called safe cannot be restored if a rank renamed or removed a file just before it stopped

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/safe-snapshot-cannot-be-restored-if-a-file-was-being-renamed`
- Rank: 1 (model-labelled)
- Kind: false success
- Takes: an ordinary fault
- Promise: R4 (`snapshot` returns done only when it is safe), R5, R1
- Shows: home ranks write their state under a draft name and rename it into place at each step. `causeway snapshot` says done, and a node reboots. Expected: a rollback. Got: "it writes state.2.step-44, which is not on storage that the target shares" on every try, "no snapshot is left", and status 1. The bad snapshot has replaced the good one before it.
- Repeats: 3 of 3 runs (at the 1st, 1st and 7th loss), and once among seeded random file calls; the control (files written in place) is right in 2 of 2, with 16 losses.
- The tester's cause: crates/state/mover/src/saving.rs:89 (read). `capture` surveys the rank's open files while it still runs, and only then stops it (:96). The manifest so lists a file that the rank has closed and renamed by the time of its image. manifest.rs `check` demands each listed file at every restore, though the image does not need it. In a move this only costs a retry.
- The tester's idea for a fix: take the manifest's open files from the stopped rank, or skip the check of open files in a rollback, where the restorer checks the real ones. The working directory comes from the same early survey, as do the mapped files (see a twin of this bug, which fails the other way round).
- Found by: the rollback tester (a model)

The manifest came from a survey of the running rank. The rank now lists its directory and its open and mapped files once it has stopped, and sends that ahead of its image. A snapshot's manifest is made from that list, and a listed file that is gone fails the snapshot, so the one before is kept. See [What a stopped rank needs](../what-a-stopped-rank-needs.md).
