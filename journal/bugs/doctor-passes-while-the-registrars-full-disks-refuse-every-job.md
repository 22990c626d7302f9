# `doctor` passes while the registrars' full disks refuse every job

- Status: fixed
- Test: `tests/bugs/operations/daemons/doctor-passes-while-the-registrars-full-disks-refuse-every-job`
- Rank: 1 (model-labelled)
- Group: answers
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: `mpiexec` refuses unknown flags by name; `doctor` exits 1 on a failed test and says what to fix.
- Shows: Every `run` is refused. `doctor` prints "ok registrars" and exits with 0, so a health check sees nothing. Running jobs' snapshots stop too (read).
- The tester's cause: membership/src/coordinator/views.rs:28: the overview lacks `overflow()`, so cli/src/site/doctor/network.rs cannot know.
- The tester's remedy: Put the reason that nothing may begin into the overview, for `doctor`, `status` and the consoles.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

The cause was the tester's. The overview says why nothing can begin. `doctor` fails for that, and `status` shows it.
