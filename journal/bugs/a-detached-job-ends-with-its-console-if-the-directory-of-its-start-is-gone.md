# A detached job ends with its console if the directory that it was started from is gone

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-detached-job-ends-with-its-console-if-the-directory-of-its-start-is-gone`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: crash
- Trigger: unusual
- Promise: A console silent for 3 s is replaced: with no mounts nothing is lost or repeated; otherwise the job rolls back.
- Shows: The job has `--wdir` and a relative `--feed`. The directory of `run --detach` is removed, and later the console's node is lost. Both standbys say only "No such file or directory", and the job ends with 1.
- The tester's cause: Each new console resolves the options again (console/src/start.rs:215, allowed.rs:30), in its working directory, though the log has the result.
- The tester's remedy: Let a standby take all that it can from the log, and let none of its preparations be fatal.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2
- Fix: The tester's cause was right. A console that takes over has its job's terms from the log. The console also failed to recruit further standbys, since it could not name its own directory. One that cannot enter that directory now works in the job's spool. A `--cluster` that is relative to the directory still needs it.
