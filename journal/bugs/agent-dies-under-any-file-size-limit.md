# An agent under a file size limit, even one of 500 GiB, is killed by its first rank

- Status: fixed
- Test: `tests/bugs/operations/daemons/agent-dies-under-any-file-size-limit`
- Rank: 3 (model-labelled)
- Kind: crash
- Takes: an unusual case (`ulimit -f`, `fsize` in limits.conf or `LimitFSIZE` below about 1 TiB; Slurm passes the user's on to packaging/slurm.sbatch's agents)
- Promise: B1, O14; nothing in the old manual's `deployment.md` names this limit, and `doctor` does not look at it
- Shows: a job of two ranks that writes no file. Expected it to run, or a refusal with the cause. The agent dies of SIGXFSZ with an empty log, and `run` says that the ranks were "lost with their node, which stopped answering".
- Repeats: 3 of 3; the control (no limit) is right 3 of 3.
- The tester's cause: crates/library/shared-memory/src/layout.rs:60 (read; the signal fits). The segment is a sparse memfd with room for 2,048 x 2,048 rings, 1.1 TB, and `RLIMIT_FSIZE` applies to its `ftruncate`. No daemon ignores SIGXFSZ.
- The tester's idea for a fix: raise the soft limit, ignore SIGXFSZ in the daemons and the console, and size the segment by the limit or refuse with the cause. Images, the registrar's log and the console's writes for cloud ranks die of the same signal.
- Found by: the stress tester (a model)

## The fix

- Cause: SIGXFSZ killed the agent as it sized its sparse shared memory.
- Fix: every command and daemon catches SIGXFSZ, so such a write fails with an error. The agent raises a soft limit. Under a hard one it exits at its start, with the cause and the remedy. Failing only when a rank attaches was tried first: the rank dialled again for ever.
- Cost: a node under a hard limit of about 1 TiB or less still runs no rank. A smaller layout would lift that.
