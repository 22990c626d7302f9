# `drain` calls the machine of a job's `run` free if it has two agents

- Status: fixed
- Test: `tests/bugs/operations/fleet/drain-calls-the-machine-of-run-free-if-it-has-two-agents`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: a job holds the node that has its `run`; `drain --self` asks every agent of the machine, and exits with 0 once no job holds it (the old manual's `nodes.md`).
- Shows: the machine has the agents `socket-0` and `socket-1`, and `run`. `drain --self` exits with 0 and prints `free to switch off`.
- Cause: (read) `located` in `crates/control/membership/src/coordinator/consoles.rs` gives the console no node if several agents share its host name and none is named after it.
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: the console is looked for in all domains, and holds one of its machine's agents, however many there are. A machine is free only when all are.
- Cost: of several machines with one host name, one is held though `run` may be on another.
