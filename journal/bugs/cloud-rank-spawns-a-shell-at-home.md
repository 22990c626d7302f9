# A rank in a cloud spawns a shell at home, and gets the key of home's agents

- Status: open
- Test: `tests/bugs/trust/cloud-rank-spawns-a-shell-at-home`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile cloud rank, with nothing but `MPI_Comm_spawn`)
- Promise: S3, S9
- Shows: a job has one rank, in east. It spawns `/bin/sh -c ...` with the info key `domain` set to home. Expected: a cloud gets nothing of home that is not served, as when it spawns in east. Got: the shell copies home's agent.pem into the job's directory in base32, and the cloud rank reads it, with status 0.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/control/membership/src/coordinator/spawn.rs:55 takes any domain and any program from any rank's request (read).
- The tester's idea for a fix: refuse a spawn from a cloud into another domain unless `run` was given an option for it. Until then docs/security.md should say that a cloud with one rank can run anything at home. A cloud can also change the job's program in the served directory, or the memory of a rank that comes home.
- Found by: the guards tester (a model)
