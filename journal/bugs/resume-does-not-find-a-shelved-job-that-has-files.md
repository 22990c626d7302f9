# `resume JOB` does not find a shelved job that has `--files`

- Status: fixed
- Test: `tests/bugs/recovery/kept/resume-does-not-find-a-shelved-job-that-has-files`
- Rank: 2 (model-labelled)
- Group: stores
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A job that cannot go on keeps its safe snapshot, unless cancelled or a rank failed; `run` and `status` say how to resume. Shelved images last 72 hours, through any restart, and `resume JOB` gathers them.
- Shows: In the directory that `status` names, `resume j` says "there is no such directory". A user who believes that loses the job after 72 hours.
- Cause: The handover is in the journal's first part (console/src/kept/directory.rs:77), here under `--files`, whose path sorts first. handover.rs:83 looks only in the working directory.
- The tester's remedy: Put the handover in the program's directory, and have the log name its path.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the first store is that of the program's directory, and `resume` also looks above that. See [trusting directories](../trusting-directories.md)

A job that 953f10fe shelved may have its handover in a directory of `--files`. Neither its own directory nor the log names that one, so the user must run `resume JOB` there.
