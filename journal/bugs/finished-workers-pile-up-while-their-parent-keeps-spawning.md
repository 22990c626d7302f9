# Finished workers never exit while their parent spawns one group after another, and pile up without bound

- Status: fixed
- Test: `tests/bugs/mpi/spawn/finished-workers-pile-up-while-their-parent-keeps-spawning`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: plain use (a task farm on two or more nodes)
- Promise: L4; the old manual's `elastic.md`: "Children that then finalise exit at once, and free their nodes"
- Shows: 150 groups of four are spawned in turn, and each disconnects and finalises. Expected one or two groups alive. Got over 90, each with its memory, files and locks. A longer run had 2,465 live ranks after 920 spawns, 3,600 descriptors in each agent and ever slower spawns; I stopped it short of L2's 2,047 a node.
- Repeats: 3 of 3; the control (0.3 s between spawns) is right 3 of 3. With one node and one child it did not show.
- The tester's cause: crates/control/membership/src/coordinator/decide.rs:117 and 289 (read; `epochs` shows 304 leaves for 920 spawns). `Retire` needs every node's report on the present version, but a spawn begins on the parent's node's alone, and so usually wins. Each `Retire` then removes only one world.
- The tester's idea for a fix: let a spawn wait for a full ballot while the job has spawned worlds, as it does for `Tidy`, and retire all finished worlds in one epoch.
- Found by: the stress tester (a model)

## The fix

- Cause: a spawn began on one node's report, and a retirement needs all.
- Fix: while a job has spawned ranks, a spawn waits for all reports too, so finished worlds go first.
- Cost: such a spawn waits for the farthest domain's report.
