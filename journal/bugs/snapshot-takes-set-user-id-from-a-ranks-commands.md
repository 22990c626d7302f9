# From a rank's first snapshot on, its set-user-id helpers silently run as the wrong user

- Status: fixed
- Test: `tests/bugs/security/users/snapshot-takes-set-user-id-from-a-ranks-commands`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a rank that runs `sudo` or a site's set-user-id tool; the script needs root to make one)
- Promise: V2, B1 (X45 excuses it)
- Shows: the rank never moves. Expected the helper to run as its owner both times, or a word from `run`. Got its owner before the snapshot and the caller after it, and status 0.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/watch/src/filter.rs:171 sets `no_new_privs` to install the filter (read; the control agrees).
- The tester's idea for a fix: the keeper sees each `execve`: have it stop the job by name, or warn, when the program is set-user-id.
- Found by: the known tester (a model)

## The fix

The cause was as read. Without root, no filter can be had without `no_new_privs`, so the helper cannot get its rights. The keeper now stops the rank, with the program's name, before a set-user-id or set-group-id program would run without them. That costs the job, even if the program would have managed without; a warning would have left a wrong result with status 0. A command of a remote rank costs one more look at its program.
