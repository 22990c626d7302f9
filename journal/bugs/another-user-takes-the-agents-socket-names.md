# Another local user takes the abstract names of an agent's sockets, and the job hangs

- Status: open
- Test: `tests/bugs/trust/another-user-takes-the-agents-socket-names`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (a hostile user of the node, while its agent restarts without its state directory)
- Promise: S11; docs/deployment.md ("finds its ranks, even if that directory was emptied, removed or restored")
- Shows: while a cloud node's agent is down and its directory removed, user 54321 binds the two abstract names. Expected: the job goes on, as in the control, or the rank is given up. Got: the agent only logs a warning; 60 s later `status` still says "running", with "(no answer)" for the rank, and the job has not moved.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/core/wire/src/socket.rs:20 derives the name from the state directory's path, and crates/state/files/src/listener.rs:24 goes on without it (read).
- The tester's idea for a fix: give each life of the agent a random name that its keepers pass on, and count a rank that cannot get back as lost. A detached job's standby also trusts a name that others can see (cli/src/run/daemon.rs:111): it reports ready and exits if that is taken (read).
- Found by: the guards tester (a model)
