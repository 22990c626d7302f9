# A rollback silently undoes no file if the user cannot write in the job's directory itself

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-undoes-nothing-below-a-read-only-job-directory`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R12, R1, R4 (`snapshot` says done)
- Shows: the job's directory is read-only (a shared or frozen case directory), and the job appends to `output/series` below it. A node is lost after a snapshot. Expected: one line, or a refusal of the snapshot or rollback with the cause. Got: "the job runs again", the line twice, status 0 and no warning. It takes a user other than root; the script drops root's override from `run`.
- Repeats: 3 of 3 runs; the control (a writable job directory) is right in 3 of 3.
- The tester's cause: crates/state/undo/src/journal.rs:39 gives such a directory no store, so `mark` and `roll_back` succeed on an empty list. The writer finds no notice, and recorder.rs:196 takes that for "no snapshot has been taken" and records nothing (read; the control agrees).
- The tester's idea for a fix: fail the mark if no store can be made, or report such a change as irreversible. The file server uses the same recorder for cloud ranks.
- Found by: the rollback tester (a model)

## The fix

The cause was as read. If no directory of the job's can hold the journal, the first writable one just below does, and the job rolls back. With none there either, a change rules a rollback out, with the cause. Refusing the snapshot would have left a job that writes nothing unprotected.
