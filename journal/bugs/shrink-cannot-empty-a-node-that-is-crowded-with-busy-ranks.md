# `shrink` says that a node crowded with busy ranks "does not answer", and can never empty it

- Status: open
- Test: `tests/bugs/migration/moves/shrink-cannot-empty-a-node-that-is-crowded-with-busy-ranks`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: plain use (many more computing ranks than cores on a node)
- Promise: C10 (an overloaded host is not taken for dead), B1
- Shows: east-0 has one core and 128 ranks that compute. `shrink j east --deadline 120` is refused after 10 s with "node east-0 does not answer", each time, while `status` shows the node up. So the cloud cannot be released. With `RANKS=48` it is the same (1 of 1, on a loaded machine).
- Repeats: 4 of 4 commands in two runs; the control (8 ranks) is right.
- The tester's cause: a survey has fixed times that `--deadline` does not lengthen (read): 10 s for the node in crates/tools/cli/src/resize/scene.rs, and `ANSWER_TIME_MAX` of 3 s for each rank in crates/daemons/agent/src/inquiry.rs. The agent also samples each rank's memory, with one share of the core.
- The tester's idea for a fix: wait for a survey until the command's deadline, for as long as the node's connection lives.
- Found by: the core tester (a model), from an earlier tester's note

## Why it is still open

The tester's cause is mended: a command waits for a survey until its deadline while the registrars hear the node, and the agent samples memory for at most 4 s. With `RANKS=48` the script is right, in 28 s.

With 128 the move itself misses the deadline of 120 s. `perf` shows the agent getting 0.47 s of the core in 60 s, which is one share in 128, and a flat profile, so there is no one cost to cut. In one run a second `shrink`, straight
after the first was refused, still said that the node does not answer; why was not found. The agent needs a larger share. It may not raise its own priority under the packaged unit, and stopping the ranks would stop the threads that
answer it.

A larger share was then given by hand, once each, on a machine that was loaded seven to twelve times over:

| The agent's share | `shrink --deadline 120` |
|---|---|
| As it is | Refused while ranks were being copied |
| Niceness -15 for all its threads | Refused while ranks were being checked. Each keeper has a session, and so with `sched_autogroup_enabled` a share that no niceness outweighs |
| Niceness -15 for its autogroup, which the lab's other daemons share | Done in 117 s, of which the job stood still for 66 s |

So `Nice=` in the unit would not do on such a kernel, and even 29 shares leave no margin. Both need a privilege. Next to try: on a crowded node, stop the ranks before staging and not after, and measure on a quiet machine.

Lowering the ranks' share works too. With 19 written by hand to each rank's `/proc/PID/autogroup`, `shrink` was done in 38 s, of which the job stood still for 26 s. That was one run, with no comparison under the same load.
It was not built. The writes took 15 s, since the kernel allows ten a second without a privilege. The ranks would starve beside another job, and would stay so if their agent died. Autogroups also have no effect in a cgroup that has the CPU controller.
