# Starting a rank once

## The problem

The log names one life of a node's agent to start each founder and joiner. If that life dies, the next must tell a rank that never began from one that is lost.
Three fixes had taught it to ask its state directory: a file of lives and jobs, the keepers' sockets, and a mark beside a socket whose keeper had not launched. All were believed until a reboot.

A tester (a model) put a copy of the directory back after the node's processes had died. [The rank ran `main` again](bugs/an-agent-with-an-old-disk-starts-a-lost-rank-again.md), in 3 of 3 runs. A spawn's child did too.
The model check and the simulator had missed it, since both gave `review` a constant "inherits nothing" in place of the agent's logic.

## The options

Only the last was built. The others' costs are reasoned.

| Option | Verdict |
|---|---|
| Inherit nothing | Right, and the least code. But a restart during a program's transfer fails the job, and one in a loop of spawns ends it. Three scripts require otherwise |
| Log a node's first start before its ranks run | The tester's remedy. It moves the doubt: an agent that dies between the entry and the launch has lost its ranks, and that is now a wide-area round trip long. It does not cover a later spawn |
| Start keepers that wait, log one entry when all do, and then launch | Right, and it outlives a reboot before the entry. Each start, join and spawn takes one more round trip, no rank starts until the slowest node has its program, and the log needs a new format |
| Ask the console for each start | The same waiting keepers and round trip, and a new console knows nothing |
| Keep the record in the machine's memory | Chosen. No round trip and no entry |

The record need not last. It must only be *current or absent*, and memory is that: it outlasts the agent, and goes with the processes in a reboot.
Of the places in memory, containers often forbid the kernel's keyring, and a System V segment has no name by which to clear it away. So it is a hidden directory in `/dev/shm`, if that is a tmpfs.
Each version holds its own inode number and the boot's id, so a copy that is put back there counts as absent too.
A tester (a model) found that a hard link keeps the number, and a rank began twice when one was put back. So each version is emptied when it is replaced.

## What else changed

- The record is a pure type, `Starts`, which the agent, the model and the simulator all use. It notes each copy, so a restart between the arrivals of two programs no longer fails the job.
- An agent can die between its note and the launch. The keeper must remove a *permit* before it launches, and the next life removes those that are left. Whoever removes it decides. The first version failed three scripts that mount `/dev/shm` anew under a running agent, since no keeper found its permit. None is given then.
- Moves and rollbacks never used the disk: only the life that the log names sends, receives or restores. But a life's number was the clock or the last one plus one, so with a clock that had gone back, two lives from one old disk got the same. The step is now random. This was found by reading.
- With the old disk in the model, a leave gave a counterexample in 28 steps. A keeper held the bookmark of its rank's start, so a new agent followed a lagging relay and told a living rank of an older version. The model's rank took an older epoch, which the real one does not, but the real one takes any notice. Keepers now get the bookmark at each version, at one local message each.

## What is left

After a reboot, or once something has cleared `/dev/shm`, a rank that never began counts as lost. If that happens in the milliseconds of a launch, the rank is reported as gone.
A machine that is set back with its memory, as by a hypervisor's snapshot, brings the same life back, and is not covered. The option with waiting keepers would cover it but for a lagging relay.
