# A detached job's standbys load a library that a cloud rank wrote, and so run its code at home as the operator

- Status: fixed
- Test: `tests/bugs/security/clouds/detached-console-loads-a-library-that-a-cloud-wrote`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile cloud rank; the user only has the model's lib/ in LD_LIBRARY_PATH, and `--detach`)
- Promise: S3, F13; the old manual's `security.md`, What each file allows
- Shows: the job's one rank is in east, and writes lib/libgcc_s.so.1 in the job's directory. Expected: nothing at home runs it, as without `--detach`. Got: within the job's 25 s, and with nobody doing anything, its constructor runs in `causeway console` on a home node, which can read operator.pem, and writes outside the job's directories. It needs no spawn, so a fix for K37 leaves it.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/daemons/agent/src/consoles.rs:49 starts the dynamically linked `causeway` in the job's directory with the job's whole environment, and crates/tools/cli/src/run/daemon.rs `recruit` has that done anew every 10 s (read).
- The tester's idea for a fix: start the console with the agent's own environment in `/`, and pass the job's as data in the `Duty`. An empty entry in LD_LIBRARY_PATH, which means the working directory, and LD_PRELOAD go the same way. The operator's own `grow` or `status` from that shell loads it too; static linking would close both.
- Found by: the guards tester (a model)

## Fix

The cause was as read. The agent starts a console in `/` with an empty environment, and sends the job's environment and directory
on its standard input. The console takes them on after the loader has finished (`Duty::assume`). The agent's own environment, the tester's
idea, would not do: under `slurm.sbatch` it is the job's.

The operator's own shell is not covered. With a served directory in its `PATH` or `LD_LIBRARY_PATH`, every command that is typed there
may be a cloud's, and the old manual's `security.md` says so. [The decisions](../clouds-code-at-home.md).

- Cost: `/proc/PID/environ` of a console does not show the job's environment.
