# A rollback silently takes back the user's `chmod` on a file that the job writes

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-takes-back-the-users-chmod`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: R13 (only the job's own changes are undone). X40 covers only writes within 2 s of the job's.
- Shows: the job appends to `results`. 3 s later the user runs `chmod 600 results`, and a node is lost. Expected: mode 600. Got: mode 644, readable by all, with status 0 and no warning. The job never changed the mode.
- Repeats: 3 of 3 runs; the control (no node is lost) is right in 3 of 3.
- The tester's cause: crates/state/undo/src/restore.rs:190 (read) sets the recorded mode on every file that has a Shape record, which any write makes. A `chmod` does not move the time of modification, so clash.rs sees nothing.
- The tester's idea for a fix: put the mode back only if the job changed it (there is a `Key::Attributes` record), or if the rollback itself had to add write permission.
- Found by: the rollback tester (a model)

## The fix

The cause was as read. The mode is now saved with the owner and attributes, by a call that changes those, and only then put back. A file that the rollback must open against its mode has that again at once.
