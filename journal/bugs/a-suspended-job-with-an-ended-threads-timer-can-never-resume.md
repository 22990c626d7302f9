# A job whose ended thread has left a timer is suspended, and can never be resumed

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-suspended-job-with-an-ended-threads-timer-can-never-resume`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: `suspend` writes a directory, prints it and ends the job with 75; if it fails, the job runs on. `snapshot` returns when it is safe and synced; one also follows each resize and rollback. Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive.
- Shows: `suspend` succeeds and ends the job. Every node then says "cannot make a timer: invalid argument". A rollback fails alike, and moves are refused. Sampling profilers make such timers for each thread.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: `timer_create` refuses a thread that does not exist.
- Fix: such a timer is saved as one that signals nobody, which is what it does.
- Kept closed by: `a_timers_pending_signal_is_the_same_stopped_moved_or_not`, in `causeway-mover`
