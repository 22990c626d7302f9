# One interruption keeps `grow` from stopping the nodes that it started

- Status: fixed
- Test: `tests/bugs/operations/fleet/one-interruption-keeps-grow-from-stopping-the-nodes-that-it-started`
- Rank: 2 (model-labelled)
- Kind: broken promise; a rented node runs on. `NOT STOPPED` is printed, though after a `SIGHUP` there may be no terminal to show it
- Takes: plain use. `grow` gets its first signal while it stops nodes that it started in vain
- Promise: O12; the old manual's `nodes.md`, "An interrupted `grow` still stops its nodes, unless it is interrupted again 2 s or more later"
- Shows: one `SIGHUP` kills the stop command, and east-0 stays up
- Repeats: 2 of 2. The control is right in 1 of 1
- The tester's cause: the second `select!` in `conclude` (cli/src/resize.rs) yields to any signal, also the first. By reading, one that comes during `confirm_vacancies` cancels the stop before its command has run
- The tester's idea for a fix: if `started_nodes` is not empty, cut the stop short only at the second interruption, and say so at the first
- Regression: yes, from 0cd1d00c. 3256a696 is right
- Found by: the review tester (a model)

## Fix

As the tester proposed. A command that has started nodes gives their stop up only at the second interruption, and says so at the first.
