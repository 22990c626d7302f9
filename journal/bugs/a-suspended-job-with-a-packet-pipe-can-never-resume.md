# A job with a packet-mode pipe is suspended, and can never be resumed

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-suspended-job-with-a-packet-pipe-can-never-resume`
- Rank: 2 (model-labelled)
- Group: survey
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: `suspend` writes a directory, prints it and ends the job with 75; if it fails, the job runs on. `snapshot` returns when it is safe and synced; one also follows each resize and rollback. What cannot move (sockets, devices, record locks, debuggers, lesser processors, too little memory) is refused by name; `grow` plans around it.
- Shows: `suspend` succeeds and ends the job. Every node then says "cannot open a file again: invalid argument". A rollback fails alike.
- The tester's cause: crates/library/checkpoint/src/descriptors/saved.rs:481 reopens the pipe with `O_DIRECT`, which `open` refuses. The packets' bounds are not saved either (read).
- The tester's remedy: set the flag by `F_SETFL` and carry the bounds. Have `suspend` try a restore before it ends the job.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause and fix: As the tester read. The flag is set by `F_SETFL`, and each packet is saved and written by itself. See [the design](../states-of-a-process.md).
