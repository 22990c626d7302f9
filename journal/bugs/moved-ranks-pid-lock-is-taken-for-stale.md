# Moved ranks keep their host name and pids but cannot see each other, so a live rank's pid lock is taken for stale

- Status: fixed
- Test: `tests/bugs/migration/processes/moved-ranks-pid-lock-is-taken-for-stale`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a lock file with host name and pid, tested with `kill(pid, 0)`; one move, even of both ranks to one node)
- Promise: V2, V6 (the documents name the pid namespace, but not this consequence)
- Shows: rank 1 should find the lock's owner alive, as it does without the move. After it, the host name still matches and `kill` gives ESRCH, so both ranks hold the lock; status 0.
- Repeats: 3 of 3 runs; the control 0 of 3
- The tester's cause: each moved rank gets a pid namespace of its own with its old host name (crates/library/checkpoint/restorer/namespaces.rs:36), and nothing stands in for `kill` (read).
- The tester's idea for a fix: stand in for `kill`, and answer for or forward to the pid of any rank with that host name; or stop the job with the cause; at the least, list it under Limits. `getppid` gives 0 after a move as well.
- Found by: the moves tester (a model)

## The fix

The cause was as the tester read it. The ranks that share a host name are those that began on one node, and each rank already carries that list, so it now holds their pids too. When `kill` finds no
process, the library asks the keeper. For one of those pids the keeper asks the node that runs that rank. Signal 0 then succeeds if it lives, and any other signal stops the job with the cause.
A command that gets such a pid takes it over for its own rank, or `while kill -0 $!` would never end.

- Cost: a memfd and one watched call for each `kill` that fails with `ESRCH`, and a round trip if the pid is a former neighbour's. Showing `kill` to the keeper by seccomp would cover static programs, but make every `kill` wait behind file calls.
- Other test: `former_neighbours_find_each_others_pids_alive_and_a_signal_stops_the_job`.
- Left: `/proc/PID`, static programs, and owners that are commands or ranks of another job.
