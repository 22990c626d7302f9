# Where the agents are another user, a job that never leaves home fails on a dot file or a named pipe

- Status: fixed
- Test: `tests/bugs/security/users/a-service-users-home-rank-fails-on-the-users-dot-files-and-pipes`
- Rank: 2 (model-labelled)
- Kind: the job ends
- Takes: plain use
- Regression: yes
- Promise: B1, and the old manual's `deployment.md`, which says only that home's nodes then mount the files, at a cost in speed
- Shows: the agents have their own account. A job on a home node, started in `$HOME`, reads a dot file of mode 644. Got: `EACCES`, "a remote rank tried to use a path that is not served; run with --files $HOME" (which is the job's directory already), and status 1. A job that reads a named pipe which the user made in its directory fails too (the lab's hosts share a kernel, as when `run` is on the rank's node). Both work in the release. Also seen once: a job started in `/`, as under systemd, is refused, and `ln` of an input from outside the job's directory gives `EXDEV`.
- Repeats: 3 of 3 runs at deca666. The control (one user) and the release are right.
- The tester's cause: home's nodes now mount the job's directories, and their sessions get a cloud's guards.
- The tester's idea for a fix: let a session from home read the dot files that its agent's user could read directly. At least correct the advice, and say in the old manual's `deployment.md` that the clouds' limits apply.
- Found by: the second tester of the fixes (a model)

## The fix

- Cause: as read.
- Dot files: a session from the home domain may read those that any user can. The script checks that a cloud still cannot, nor home a private one.
- Pipes and sockets: the node keeps the covered directory, read-only, in its state directory. The mount shows whoever opens such a name a link to the real one there. A write to it rules out a rollback, as without a mount.
- Not taken: binding each pipe over its name, after which `rm steer; mkfifo steer` would get `EBUSY`. Having the keeper open it, which cannot wait for the other end and still take signals.
- Left: a dot file that only a group may read, and any change to one, still fail the job by name. A pipe that a rank makes joins only the job's processes. `O_NOFOLLOW` fails on a real pipe. A job in `/` is refused, and `ln` from outside gives `EXDEV`.
