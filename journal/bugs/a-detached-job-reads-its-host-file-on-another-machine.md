# `run --detach` reads its host file again on the console's node, where it is missing or another file

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-detached-job-reads-its-host-file-on-another-machine`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: `--hostfile` deals ranks to the named nodes, and the job uses no others at home. `--detach` needs only the job's directory, the cluster file and the credentials on home's nodes.
- The tester's cause: `run` reads the file in `place` (crates/tools/cli/src/run/mod.rs), but the `Duty` carries only the command line, so the console calls `place` and opens the path again.
- The tester's idea for a fix: Put the parsed hosts in the `Duty`.
The host file is on the starting machine's own disk, as one in `/tmp` or `$PBS_NODEFILE` is. The start fails with "No such file or directory", although the
file is there. So does `--hostfile <(...)`. If the console's node has a file of that name from earlier, that one is used with no word:
the user's says `home-0:2`, and three ranks run on `home-1`.
It showed in 2 of 2 runs, and the control (not detached) is right. The last release has it too.

## The fix

- Cause: as the tester read it.
- Fix: `run` reads the host file once, before anything else, and the consoles' `Duty` carries the hosts. No other option names a file that is read for its contents, but for the cluster file, which the manual requires on home's nodes.
- Cost: none.
