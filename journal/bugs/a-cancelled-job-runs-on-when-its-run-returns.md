# `cancel` gives 0 for a job whose `run` is stopped, and the job later runs on by itself

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-cancelled-job-runs-on-when-its-run-returns`
- Rank: 1 (model-labelled)
- Group: ending
- Found by: a tester (a model)
- Kind: false success
- Trigger: ordinary fault
- Promise: A job that cannot go on keeps its safe snapshot, unless cancelled or a rank failed; `run` and `status` say how to resume.
- Shows: `run` is stopped for over 30 s. `cancel` gives 0. When `run` goes on, it resumes the job, which writes its files.
- The tester's cause: membership/src/coordinator/requests.rs:121 logs nothing for a job that has ended, so it stays shelved, and console/src/kept.rs:204 resumes it.
- The tester's remedy: Let `cancel` give a shelved job up, or fail and say that it is kept.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: As the tester says.
- Fix: `cancel` clears a job's shelf in the log, also once it is closed. See [the design](../endings.md).
