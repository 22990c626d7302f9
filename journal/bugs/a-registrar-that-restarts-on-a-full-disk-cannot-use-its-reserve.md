# A registrar that restarts on a full disk cannot use its reserve, so no job can finish

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-registrar-that-restarts-on-a-full-disk-cannot-use-its-reserve`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: hang
- Trigger: unusual
- Promise: On full disks nothing new begins, but what has begun finishes.
- Shows: After the restart it "stands aside" every 2 s, with its 2 MiB unused. Ranks wait in `MPI_Finalize`, and `status` and `cancel` fail, until space is freed. Without the restart the job finishes.
- The tester's cause: registrar/src/registrar.rs:303 always writes a second copy of the log before it takes part; the reserve belongs to the first.
- The tester's remedy: Append to the existing file when the adopted log extends it.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2
- Fix: if the new file does not fit, `adoption.rs` appends the difference to the old one, in its reserve. A log in an old format, of another history, or behind the others' compacted part still needs room.
