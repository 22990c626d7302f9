# `drain` calls a cloud's machine free though a job's `run` is on it

- Status: fixed
- Test: `tests/bugs/operations/fleet/drain-calls-a-cloud-machine-free-though-run-is-on-it`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: a job holds the node that has its `run`, and `drain` then exits with 3 (the old manual's `nodes.md`). Commands may run outside home (the old manual's `deployment.md`).
- Shows: `drain east-0` exits with 0 and prints `free to switch off`, while the job's `run` is on that machine.
- Cause: (read) `located` and `locate_consoles` in `crates/control/membership/src/coordinator/consoles.rs` look only at home's nodes.
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: the console is looked for in all domains, and holds one of its machine's agents, however many there are. A machine is free only when all are.
- Cost: of several machines with one host name, one is held though `run` may be on another.
