# A job whose shared memory is larger than its `ulimit -f` is suspended, and can never be resumed

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-suspended-job-under-a-file-size-limit-can-never-resume`
- Rank: 2 (model-labelled)
- Group: survey
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: `suspend` writes a directory, prints it and ends the job with 75; if it fails, the job runs on. `snapshot` returns when it is safe and synced; one also follows each resize and rollback. Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive.
- Shows: `suspend` succeeds and ends the job. Every node then says "cannot fill its shared memory on the target: system error 27". A rollback fails alike, and moves are refused.
- The tester's cause: crates/library/checkpoint/src/process.rs:84 restores the limits before segments/window.rs:112 sizes the memfd that stands for anonymous memory.
- The tester's remedy: restore the program's limits last, after files, segments and timers.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause and fix: As the tester read. The keeper gives the restorer the job's limits too, so a new copy first lifts them all to the target's hard limits, and sets the program's last. See [the design](../states-of-a-process.md).
