# Moved ranks keep their host name and pids but cannot see each other, so a live rank's pid lock is taken for stale

- Status: open
- Test: `tests/bugs/moves/moved-ranks-pid-lock-is-taken-for-stale`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a lock file with host name and pid, tested with `kill(pid, 0)`; one move, even of both ranks to one node)
- Promise: V2, V6 (the documents name the pid namespace, but not this consequence)
- Shows: rank 1 should find the lock's owner alive, as it does without the move. After it, the host name still matches and `kill` gives ESRCH, so both ranks hold the lock; status 0.
- Repeats: 3 of 3 runs; the control 0 of 3
- The tester's cause: each moved rank gets a pid namespace of its own with its old host name (crates/library/checkpoint/restorer/namespaces.rs:36), and nothing stands in for `kill` (read).
- The tester's idea for a fix: stand in for `kill`, and answer for or forward to the pid of any rank with that host name; or stop the job with the cause; at the least, list it under Limits. `getppid` gives 0 after a move as well.
- Found by: the moves tester (a model)

Not attempted, for lack of time. `kill` would have to ask, at each `ESRCH`, whether a rank that began on this host has that pid. The console knows the ranks' pids but not their first hosts, and without those a reaped child that had a distant rank's pid would look alive for ever. The next step is to report the host name with the pid, and to ask the agent as `FenceWanted` does.
