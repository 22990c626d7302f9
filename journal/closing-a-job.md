# Closing a job

## The problem

Testers (models) showed eighteen ways in which a job's end said more than had happened. "Ended" meant the entry to `MPI_Finalize`, a logged exit, a lost node or a vanished keeper, and only status 0 was guarded. Models exit with 99 or 143 for "saved, start me again".

## The rule

A rank is *settled* when its processes are gone and its writes and output are home. A job closes when each rank is settled or is named as lost, and a loss outranks the program's status.

| Matter | Chosen | Not chosen |
|---|---|---|
| A failed rank's last writes | Log the failure at once, and any loss afterwards, as `Incomplete` | To hold the failure until the writes are home. An elastic job's other ranks would wait for a slow link |
| When a node may drop them | When the log has given the console up | The agent's own 10 s of silence, which took a cut for that |
| Which lost nodes count | Those that had not reported `Finished`, which doomed jobs now log too | All. Switching a cleared cloud off would turn 99 into 1 |
| A rank with no agent | Its keeper stops it after 9 s, and a new agent lets it go on | To kill it, which would end jobs that a longer `--node-timeout` saves |
| An elastic job's paused node | Its keepers notice the pause, and ask the console before the next change | A lease that is renewed all the time. It would cover a cut too, but home's ranks could not write while their relays or `run` were away |
| `--wait` | The command looks twice, the second time just before it creates its job | A refusal by the registrar, which cannot tell a segment that queues its own successor |

## What the sweep found

`tests/launch/sweeps.rs` restarts an agent, reboots a node or kills its keepers at each step, for exits 0 and 99. Its first run showed a false success that no tester had: a keeper that was killed after its rank's exit with 0,
but before the writes were home, left that 0 standing, with half a restart file. Such a rank now counts as gone.

## What the meeting in `MPI_Init` uncovered

Ranks now start together, and `an_agent_that_returns_with_an_empty_or_old_disk_keeps_its_ranks` began to fail in 2 of 8 runs: a move was refused for an open file that `/proc` showed as deleted.
The released build did the same in 2 of 12 runs with a barrier added to the program, and in none of 12 without. The first guess, a race over provisional inode numbers, was not borne out by the code.
The likely cause, not traced, is the kernel's: of two processes that create one name on a FUSE mount, the second drops the first's entry. A regular file on such a mount whose name still leads to it now counts as named.

## Costs

- A failed job whose `run` has gone keeps its nodes for 30 s, where it kept them for 10. That and the extra event of a failed job were not timed.
- An elastic job that loses its first rank fails if it had any standard input, even one that was wholly used.
- An elastic job's ranks at home are [watched](../docs/internals/files-and-undo.md#undo), as those of a job with snapshots are. They pay for that, and lose `io_uring` and set-user-id programs.
- A keeper does not know the node time-out. With one under 9 s, a rank without an agent runs on for the difference.
- A node that is cut off from its relays, and still reaches a shared disk, runs on until it hears of its loss. `run` and `cancel` name it. Its changes to files [are now held](bugs/a-cut-off-nodes-rank-rewrites-a-result-after-the-job-has-succeeded.md).
