# A join is refused with no fault, because a new rank's keeper first starts up to two million throwaway processes

- Status: fixed
- Test: `tests/bugs/migration/processes/join-is-refused-while-a-keeper-forks-through-a-million-pids`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: plain use (agents that are not root, as in the packaged unit; systemd's `pid_max`; many nodes, of which one has many ranks)
- Promise: B9
- Shows: 384 ranks on one node and 160 on 160; `join` of one more. Expected a second or so. It is refused after 30 s, while the keeper forks without pause toward pid 1,978,368: a minute, at the code's own 30 µs a pid. Root agents are hit at random: 500 ranks joining 100 on 60 nodes took 2 to 27 s and up to 631,000 forks, and 1 of 25 such joins (one with a relay killed) was refused at 30 s.
- Repeats: 3 of 3; the control (4 ranks on the large node) is right 3 of 3.
- The tester's cause: crates/daemons/keeper/src/pids.rs:70 and 82 (proved by the node's pid counter). Every node's block is 32 times the ranks of the *fullest* node, and a keeper that may not write `ns_last_pid` reaches its block one `clone` at a time. Root's keepers lose that right in the job's user namespace (child.rs:41), and go round again when neighbours use the block up.
- The tester's idea for a fix: bound the walk, and fall back on any free pid; or size blocks by each node's own ranks. Starts and spawns take the same walk.
- Found by: the stress tester (a model)

## The fix

The cause was as the tester proved it. A node's block now has 32 pids for each rank that the attempt starts there, and a round has those of all that it starts, up to 131,072. The script's joiner used 18 pids, and the join took 1.2 s.

- The script could not reach its verdict, since an agent of another user than `run`'s must mount the job's directory. It gives that agent a FUSE device, and fails on the unfixed build as before.
- The keeper's unit test took two tries, because it ran on the machine's own counter, from which every other process takes pids. It now walks a counter of its own, once. The script covers the kernel's.
- Other test: `the_way_to_a_block_grows_only_with_the_ranks_that_start`.
- Left: A node may still walk one round. Root's keepers do so if they begin near their block's end: 11 of 144 nodes' starts went on to the next block, in jobs of 48 ranks. On 32 cores under a load of 480, a `vfork` and its wait took 0.5 ms, which makes 8 s for a round of 500 ranks. That may explain joins of 18 to 28 s on an overloaded machine; those were not run again.
