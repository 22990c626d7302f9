# A rollback loses, without a word, another process's second file under a name that the job has used

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-destroys-a-second-steering-file`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault
- Promise: R13 (other processes' changes stay, or a clash ends the job), R12 (a removed file is back), R1
- Shows: the job reads and removes a steering file, `order`, whenever the user supplies one. The user supplies two after a snapshot, and a node is lost. Expected: both count in the result (7654421), or the job ends and names the file. Got: only the first comes back. The second is nowhere, not even set aside, and the job exits with 0 and the result 100.
- Repeats: 3 of 3 runs; the control (no node is lost) is right in 3 of 3.
- The tester's cause: crates/state/undo/src/recorder.rs:346 (read). `save_name` returns at once for a name that has a record, as if whatever has that name since were the job's own. So the job's unlink of the user's second file keeps nothing, and clash.rs finds no trace. `merge` in past.rs drops a later interval's kept file in the same way, so with home's copy the window is up to an hour.
- The tester's idea for a fix: before a remove or a rename over a name that has a record, check that the job itself put this file (by birth) there. If not, keep it, and have a rollback over it end with the cause. The same holds for a coupled outside process that refills one exchange file.
- Found by: the rollback tester (a model)

## The fix

The cause was as read. The ledgers now say which files the job put under a name and which it took. One that it took and cannot account for stops the rollback with the name. Giving both orders back in turn would need the replay to be paced by the journal, and was not tried. See [Whose change is it?](../whose-change.md).
