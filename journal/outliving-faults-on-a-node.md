# What an agent and its keepers must outlive

## The agent that spun

When a job ended while its ranks started, an agent grew by 450 MB a second. A process has no exit until its connection is seen to
close, since its last words may be an abort. Its keeper could report it finished first. Each review then killed it again, and asked for another
review because it was finished. A notification that is already there does not yield, so the task that would have seen the close never ran, and each
turn queued one more message for the keeper.

There are three changes, and the first ends the spin by itself: only news asks for a review; the loop yields after each; a keeper is told to kill
once. Every fault test had one or two ranks on a node, where the close nearly always comes first. `endings::` has 96. On 0.3.0, in one run of its
three default cases, the rank that fails at once found the spin and the two cancels did not.

A sibling: a process that outlives its keeper, behind a wrapper, kept the connection open and so never had an exit. The agent now hangs up, and
tells a caller that has no keeper to end.

## A task that dies

The runtime swallows a task's panic. With the data path gone, an agent went on reporting to its relays, and its ranks waited for ever. The
agent has some twenty kinds of task, and relays and `run` have the same weakness.

| Option | Why not |
|---|---|
| Watch the data path's task only | Leaves the rest |
| Restart a task that has died | Its locks are poisoned and its state is half changed |
| The agent executes itself again | A panic that repeats then hangs the job, and fault tests no longer see crashes |
| **Any panic ends the process** (chosen) | |

That turns a new kind of fault into one that is already tested. systemd and `slurm.sbatch` start the successor. With neither, the node time-out ends the
job with an error. The test fails `clock_gettime` once inside the data path, so the product needs no hook for it.

## An empty disk

A new agent found its keepers by listing their sockets, so with an empty state directory it found none and reported its ranks gone.

| Option | Why not |
|---|---|
| Abstract sockets | They have no permissions: another user could take a name, and every peer would need checking |
| A second directory, in `/run` | It is one more thing that can be emptied, and an agent without root may have none |
| Keepers bind again, and the agent waits a while | It cannot tell a slow keeper from a dead one |
| **Keepers bind again, and the agent finds them in `/proc`** (chosen) | |

That was enough for an emptied directory, and I expected it to do for a removed one. It did not: the mount, and any rank in the job's view of files, still saw
the old directory and never reached the new agent. So the agent's two sockets do have abstract twins, used only when the path leads nowhere, and both sides
check the other's user. A squatter can then take away only the fallback.
A mount shares a page with its ranks through a file in that directory. The agent finds the page again through a descriptor that the mount holds, but a new rank would
not, and its writes would silently lose their order. So such a node takes no more of that job's ranks, while those that it has may stay or leave.

The disk also held the bookmark, which stops an agent from believing a relay that is behind. Without it, such a relay says that the job does not exist,
and the agent kills the ranks that it has just found. So each keeper's tag holds the bookmark from when its process was started. Nothing later is
needed: no version since then makes the process a stray unless it is one, and reports on old versions are ignored.

## Slurm's signals

Measured on Slurm 22.05 with `proctrack/linuxproc`, by a batch script, a task and a child of the task in a session of its own:

| `scancel` | The script | Every process of the step |
|---|---|---|
| With no option | SIGTERM | SIGTERM |
| `--signal` | | The signal |
| `--batch --signal` | The signal | |
| `--full --signal` | The signal | The signal; but for SIGTERM, `srun` kills the step |

So ranks in the allocation may get a signal from Slurm, ranks in a cloud never do, and `run` may or may not. Each rank must get it once, since many
handlers take a second SIGTERM as an order to stop at once.

- Keepers and the mount block these signals. An agent that gets SIGTERM ends, as systemd expects, unless its keepers had one too. It then stays until its jobs are over.
  Ignoring the signal in the batch script would have done for Slurm, and for no other batch system.
- The script passes on to `run` what reaches it or the step. Letting agents report a signal to the job was rejected: a node with no ranks is not in the job, and
  one node's shutdown would signal all the ranks of an elastic job.
- Under Slurm `run` collects a signal for a second, and then logs it once. A keeper that has just had the same signal drops that one, and a moved rank's
  warden passes on only what its keeper sends.
