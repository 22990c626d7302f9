# Ranks of jobs that start together get the same pid, and can then never share a node

- Status: fixed
- Test: `tests/bugs/migration/processes/ranks-of-jobs-that-start-together-get-the-same-pid`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: plain use (eight jobs at once, as from a job array)
- Promise: V6 (X18 excuses it)
- Shows: expected eight pids. Got the same pid in two live ranks, and the second's move to the cloud's only node was refused: "a rank of job j1 there has the same pid".
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/daemons/keeper/src/pids.rs:21 has four classes for all jobs, and consoles tell each other of pids only after the ranks have started (crates/tools/cli/src/run/pids.rs) (read).
- The tester's idea for a fix: let the leading registrar hand each starting job a range or class that no other starting job has.
- Found by: the known tester (a model)

## The fix

The cause was as the tester read it. The leading registrar lends each of the four classes to one job at a time, until that job's ranks have their pids, and a further job waits
(crates/control/membership/src/coordinator/pids.rs). Nothing is logged. [The journal](../the-world-a-rank-left.md#host-name-and-pid) has the other options.

- Cost: the fifth job of an array starts once one of the others has. A job keeps its class for at most 5 s after its last node has asked, and waits for at most 10 s, so a stuck job holds up no other.
- Other test: `a_fifth_job_gets_a_class_once_another_has_its_pids_or_falls_silent`.
