# A job whose ended thread has left a timer is suspended, and can never be resumed

- Status: open
- Test: `tests/bugs/images/a-suspended-job-with-an-ended-threads-timer-can-never-resume`
- Rank: 2 (model-labelled)
- Group: survey
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: `suspend` writes a directory, prints it and ends the job with 75; if it fails, the job runs on. `snapshot` returns when it is safe and synced; one also follows each resize and rollback. Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive.
- Shows: `suspend` succeeds and ends the job. Every node then says "cannot make a timer: invalid argument". A rollback fails alike, and moves are refused. Sampling profilers make such timers for each thread.
- The tester's cause: crates/library/checkpoint/src/timers.rs:168 makes a `SIGEV_THREAD_ID` timer for a thread that no longer exists.
- The tester's remedy: restore it as `SIGEV_NONE`. Have `suspend` try a restore before it ends the job.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
