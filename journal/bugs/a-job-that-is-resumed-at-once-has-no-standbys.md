# A detached job that is resumed within 3 s of `suspend` begins with no standbys

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-job-that-is-resumed-at-once-has-no-standbys`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A console silent for 3 s is replaced: with no mounts nothing is lost or repeated; otherwise the job rolls back.
- Shows: The console's node is lost in the first 10 s. Nobody takes over. `attach` says "cut short" and gives 1, or the job is shelved after 30 s.
- The tester's cause: The old job's standbys linger for 3 s, under the same socket name (console/src/daemon.rs:247,351). Each new one takes that for its own job's, reports ready and exits (daemon.rs:153-156) (read).
- The tester's remedy: Name a standby's socket for the job's id, not for its journal.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: The tester's cause was right. The socket is named for the job's first console, which a resumed job has anew. The job's id would not do, since two clusters on one machine both count from one.
