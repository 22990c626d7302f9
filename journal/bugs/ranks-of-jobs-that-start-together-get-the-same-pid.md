# Ranks of jobs that start together get the same pid, and can then never share a node

- Status: open
- Test: `tests/bugs/moves/ranks-of-jobs-that-start-together-get-the-same-pid`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: plain use (eight jobs at once, as from a job array)
- Promise: V6 (X18 excuses it)
- Shows: expected eight pids. Got the same pid in two live ranks, and the second's move to the cloud's only node was refused: "a rank of job j1 there has the same pid".
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/daemons/keeper/src/pids.rs:21 has four classes for all jobs, and consoles tell each other of pids only after the ranks have started (crates/tools/cli/src/run/pids.rs) (read).
- The tester's idea for a fix: let the leading registrar hand each starting job a range or class that no other starting job has.
- Found by: the known tester (a model)
