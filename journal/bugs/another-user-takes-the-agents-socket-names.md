# Another local user takes the abstract names of an agent's sockets, and the job hangs

- Status: fixed
- Test: `tests/bugs/security/users/another-user-takes-the-agents-socket-names`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (a hostile user of the node, while its agent restarts without its state directory)
- Promise: S11; the old manual's `deployment.md` ("finds its ranks, even if that directory was emptied, removed or restored")
- Shows: while a cloud node's agent is down and its directory removed, user 54321 binds the two abstract names. Expected: the job goes on, as in the control, or the rank is given up. Got: the agent only logs a warning; 60 s later `status` still says "running", with "(no answer)" for the rank, and the job has not moved.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/core/wire/src/socket.rs:20 derives the name from the state directory's path, and crates/state/files/src/listener.rs:24 goes on without it (read).
- The tester's idea for a fix: give each life of the agent a random name that its keepers pass on, and count a rank that cannot get back as lost. A detached job's standby also trusts a name that others can see (cli/src/run/daemon.rs:111): it reports ready and exits if that is taken (read).
- Found by: the guards tester (a model)

## Fix

The cause was as the tester read it. A twin's name is a hash of the socket's path with a random ending. A caller finds
the names with that stem in `/proc/net/unix`, connects to each without blocking, and keeps the first of its own user
(`Stem` in crates/core/wire/src/socket.rs, which the socket for `drain --self` shares). An agent that cannot listen there fails to start.

The tester's idea, a name that keepers pass on, was not used: a name in use is public, and is free while the agent is down.

The same mistake elsewhere, found by reading, and with no script of its own:

- A standby took a name made from the job's store, and exited if it was taken, after it had reported ready. It now uses a `Stem` too.
  Two that start on one node at the same moment may both stay, which costs one idle process.
- `slurm.sbatch` made the state directory's name from the job's number, so another user could make it first and keep the agent from starting. It uses `mktemp`.
- Bells have random names, and a keeper's watcher has a hash of a secret, so neither needed a change.

- Cost: one read of `/proc/net/unix` for each try, only while the named socket is missing, and one for each call for a standby.
- Other tests: `a_listener_whose_queue_is_full_does_not_hold_up_the_search`.
