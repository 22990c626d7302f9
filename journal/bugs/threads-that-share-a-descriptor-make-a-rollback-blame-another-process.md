# A rollback is refused for the bytes of the job's own racing threads

- Status: fixed
- Test: `tests/bugs/recovery/undo/threads-that-share-a-descriptor-make-a-rollback-blame-another-process`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run.
- Shows: status 75, "was changed where no recorded call of the job's wrote". Nobody else touched the log
- The tester's cause: crates/library/watch/src/decode.rs:279 lets two writes through at one position. The later lands elsewhere, and once another rank overwrites part of it, crates/state/undo/src/checksums/proof.rs `by_chains` cannot find it
- The tester's remedy: let writes at one position through in turn (`patches/racing-writes.diff`)
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: writes at one open file's position go through in turn (crates/library/watch/src/turns.rs). A first patch waited a second whenever a position had not moved, which made threads that rewind 20 times slower. Now only a write through the same open file waits, and only while the earlier thread has yet to run.
