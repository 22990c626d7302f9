# `attach` exits with 1 for a job that was kept when the registrars lost it

- Status: fixed
- Test: `tests/bugs/operations/jobs/attach-gives-1-for-a-job-that-was-kept-when-the-registrars-lost-it`
- Rank: 1 (model-labelled)
- Group: answers
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: Commands exit 0 done, 1 error, 2 usage, 3 refused, 4 pending, 5 not stopped, 75 kept; `--json` prints one value. `attach` prints all output and exits with the job's status, any number of times, also after the end; 1 if it cannot show it. If all disks are lost or set back, jobs end or are kept, and relays and agents refuse the log.
- Shows: The console keeps the job, as `run` would with 75. `attach` waits 15 s, says that the output is cut short, and exits with 1. A script that resumes on 75 does not.
- The tester's cause: console/src/supervise.rs:54 returns from `keep_forgotten` without `Entry::Closed`, so `Daemon::leave` writes no status (read).
- The tester's remedy: End the transcript in one place, for every way out.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

Keeping a job now ends its transcript. `attach` would still have given up after 15 s of a large job's copying, so the console says every 8 s that it is at work, and `attach` counts from the last entry. No test has a copy that slow.
