# At the console's descriptor limit a job that works at home is ended in a cloud

- Status: fixed
- Test: `tests/bugs/files/served/consoles-descriptor-limit-ends-the-job-instead-of-failing-an-open`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: plain use (four ranks with 300 open files each, under `ulimit -n 1024`)
- Promise: L7 (the open should fail), B1
- Shows: each rank is far below its own limit, and handles a failed `open`. Expected success or ENFILE. Got "a remote rank's write ... failed at home after it had returned: Too many open files" and status 1. The console also lost its own streams: "cannot read the job's input or write its output".
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: a node answers a create without waiting for home, where the console holds a descriptor for each (crates/state/files/src/home/session.rs:256) (read).
- The tester's idea for a fix: keep a reserve, and close idle unlocked files at home and reopen them on use; or make creates wait near the limit, as writes do near a full disk.
- Found by: the known tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: Home counts its descriptors, keeps an eighth back, and tells each mount its share of the rest. A mount answers opens itself only within that share. One that waits fails with `ENFILE` before the reserve is touched. Closing idle files at home and reopening them was rejected: that goes by name again.
- Cost: Near the limit every open waits. The limit is met an eighth earlier.
