# A file that a rollback set aside returns into another day's directory

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-deferred-file-returns-to-a-directory-that-the-job-has-renamed`
- Rank: 1 (model-labelled)
- Group: directories
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: Finished output may be moved, compressed or packed at any time, and the archive stays whole. A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run.
- Shows: the first day's `field.gz` ends up as `day2/field.gz`, with status 0 and no word
- The tester's cause: crates/state/undo/src/deferred.rs:39 returns it by path at the next snapshot, when the replay has renamed `current` and made another
- The tester's remedy: return deferred files within the call that makes their directory
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a new directory is parked whole, and comes back within the replay's `mkdir`, or at the job's end. See [planned rollbacks](../planned-rollbacks.md).
