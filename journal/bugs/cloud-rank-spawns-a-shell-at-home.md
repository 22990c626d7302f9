# A rank in a cloud spawns a shell at home, and gets the key of home's agents

- Status: fixed
- Test: `tests/bugs/security/clouds/cloud-rank-spawns-a-shell-at-home`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile cloud rank, with nothing but `MPI_Comm_spawn`)
- Promise: S3, S9
- Shows: a job has one rank, in east. It spawns `/bin/sh -c ...` with the info key `domain` set to home. Expected: a cloud gets nothing of home that is not served, as when it spawns in east. Got: the shell copies home's agent.pem into the job's directory in base32, and the cloud rank reads it, with status 0.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/control/membership/src/coordinator/spawn.rs:55 takes any domain and any program from any rank's request (read).
- The tester's idea for a fix: refuse a spawn from a cloud into another domain unless `run` was given an option for it. Until then the old manual's `security.md` should say that a cloud with one rank can run anything at home. A cloud can also change the job's program in the served directory, or the memory of a rank that comes home.
- Found by: the guards tester (a model)

## Fix

Home's agent starts no spawned rank for a job that has no rank at home, and began with none. The spawn fails, with that cause. The console says how the job began, since the log forgets its founders.

**This closes the case that was shown, and not the kind.** A cloud of a job that has ranks at home can still spawn a shell there. No rule for spawns would make that cloud less trusted:

| Option | Why not |
|---|---|
| Refuse every spawn from a cloud into home | A root that `grow` has moved would fail where it succeeded before, so a resize would change the answer |
| Allow only the job's own programs | They usually lie in the job's directory, which the cloud writes. An interpreter takes its code as an argument |
| An option to allow it | The same as the first, until everyone gives it |

Nor does the refusal bind a cloud that has its node drained or lost, since its rank then comes home with whatever is in its memory (read).
To refuse that would end every job whose cloud is evicted. The old manual's `security.md` says that a cloud is trusted as far as the ranks' account.

- Cost: a job that was started only in clouds must be given a rank at home before it spawns there.
