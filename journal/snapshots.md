# Snapshots and rollbacks

A burst of 1,500 nodes for four hours loses a node more often than not, and that ended the job. The manual is
[recovery.md](../docs/how-to/survive-and-resume.md); [undoing-files.md](undoing-files.md) has the files' side.

## The cut

A move already freezes a rank so that it confirms nothing, and its senders keep what is unconfirmed. Freezing every rank, and letting
none go until all are frozen, is therefore a consistent cut with no channel state to record. The other known way, Chandy and Lamport's
markers, needs FIFO channels, and ours reorder below the ranks.

| Who waits for whom | |
|---|---|
| Each rank runs again once it is copied, muted until all are frozen | Not built. It would cut a rank's own pause to the copy, but frames, file calls, output and the keeper's watch would all need a gate, and a coupled rank blocks at its next halo anyway |
| All stand still until the console has marked | Built. It costs about two round trips beyond the copy |

A snapshot is not a kind of resize. That was the first plan, since attempts have deadlines, votes and verdicts. But a resize needs snapshots
*inside* it: one before the first ranks leave, and one before a node is released. So a snapshot only shares the attempts' numbers, and
`keeps_stopped` replaced "every attempt up to this one is decided" as the rule for letting a rank go.

The snapshot before the move out is home's first copy. Keeping the move's own images was the other way. It would have missed the ranks that
stay, and left a loss during the first move uncovered.

## Frozen ranks must not depend on the registrars

Without registrars a job runs on, by promise. With a snapshot every minute, a cut or a dead leader would now find the job frozen about one
time in a hundred, and keep it so. A node therefore lets its ranks go after 15 s. That is safe because such a node then never reports its
images as good, and a restarted agent, which cannot know, never does either. The leader may have logged `Marked` meanwhile; it cannot log `Saved`.

## Where the pause went

The first version froze a rank and read its image into fresh memory. On the lab, with 500 MB a rank and the machine loaded, the job stood still for
1.63, 1.08 and 1.44 s. The guess was the socket's two copies. A small program said otherwise (500 MB, two runs, seconds):

| Way | Wall | Rank's CPU | Agent's CPU |
|---|---|---|---|
| Socket, into untouched huge pages | 1.69, 0.18 | 0.14, 0.13 | 1.65, 0.14 |
| Socket, into pages touched beforehand | 0.18, 0.16 | 0.17, 0.16 | 0.12, 0.10 |
| `vmsplice` and `splice` into the socket, touched | 0.12, 0.12 | 0.07, 0.06 | 0.11, 0.12 |
| `process_vm_readv` by the agent, touched | 0.19, 0.15 | 0 | 0.19, 0.15 |

On a virtual machine the first touch of a page can go to the hypervisor, and then costs ten times the copy. So a snapshot got a staging step, in
which the agent touches its buffer while the rank runs. Splicing would save 0.05 s more. It is not built: `splice` raises `SIGPIPE` in the
program if the agent dies, and the keeper's watch traps each call. At first the buffer was not kept between snapshots, which [cost seconds](what-a-snapshot-costs.md).

`bench/recovery --ranks 4 --memory 500 --rounds 2` then ran three times on an idle machine of 32 AMD EPYC virtual cores. [A later commit's runs](timing-the-port.md#snapshots-at-ee89b14) have six ranks.

| Seconds | No staging: a development build, loaded machine | Staging: a release build of `75feef8`, idle machine | Aim |
|---|---|---|---|
| The job stands still | 1.08 to 1.63 | 0.25 to 0.31 | 0.25 |
| Until safe | 3.2 to 4.3 | 3.1 to 4.8 | 2.7 |
| From a death until all ranks run | 7.4 | 6.5 to 6.7 | 6 |
| Of that, after the node is given up | 2.2 | 1.4 to 1.6 | 1 |

The pause is about a fifth of what it was, but the build and the load changed too, so this does not show what staging gains by itself. The time until safe did not improve, even on the idle machine, and where it goes
was not traced. A node is given up after about 5 s, so the rollback is what misses the 6 s.

## Where images are kept

| Store | |
|---|---|
| The agent's memory | Lost when the agent restarts, and a rank that grows would be killed for it |
| Files that are never synced | Chosen. The page cache is spare memory, and the kernel writes it out under pressure. A power loss can tear them, so each has a hash that is checked when the agent starts and when a copy arrives |

Holders fetch, and nobody pushes. One service then serves the neighbours, home's copy, a wiped disk and the rollback, and "I should have this and do
not" is all the state there is. Each holder also keeps the rank's mapped files by content, since the originals may go with the node.

[Replicas or parity](replicas-or-parity.md) compares the two ways to outlive two nodes.

## Timelines on a node

The first sketch reset a job's mount, hub, terminal and setting in place. Each was a chance to leave something of the old timeline. A node now drops the
job's whole state and makes a new one, as if the job had left and come back; only the images belong to the node. A rollback's epoch is an ordinary move,
so ranks needed no new message. A job keeps every epoch since its oldest snapshot, and a restored rank catches up as one does after a slow move.

## What the checks found

| Finding | Found by |
|---|---|
| Home's only node was lost, and its ranks were not offered to the cloud | The model check |
| A node lost after every rank had reached `MPI_Finalize` failed the job. Snapshots now last until it is closed | The model check |
| A rank that had forked could not return from a freeze: its child kept the old socket to the agent open | The file tests, once snapshots were the default |
| A planner took a frozen rank for one of no size, and sent it to a full node | The resize tests |
| A cloud stayed rented, and had to vote, because it held images after its last rank had left | The resize tests |
| `epochs` lost the names of nodes while old epochs were kept | The resize tests |
| A cloud of one node fell back to home's old copy, and home's copy did not regain a lost holder. Two losses then ended a job | The independent check |
| A replay that ended early, on a stop file, lost its last line among those that it skips | A rehearsal on 13 machines |

A spot instance that shuts down sends `SIGTERM` to the rank first, which looks like a rank that was killed alone. That was seen by reading. A protected job
now waits up to 20 s after such a signal, and a `SIGKILL` still ends it at once.

## On 130 machines

The first run, on a development build of `8c84d18`, had 96 ranks of 50 MB. A snapshot was safe after 3.7 s. Rollbacks took 3.2 s after a power loss, 6.2 s with a second loss during the first, 3.5 s after a
pause and 12.9 s for an abandoned cloud, and the job ended with the checksum and all 43,299 files of an undisturbed one. [The manual](../bench/results/recovery.md) has a later run. The first was rehearsed on 13, where a rollback took 1.2 s and an abandoned cloud 3.7 s. On 130 the move out took 15.0 s with its first snapshot,
of which the job stood still for 10.1 s, and 2.1 GB crossed. Each step with output took 4.5 s in place of 0.2. That looked like the file server's
fault, and was the model's 110 MB of output through a 0.7 Gbit/s port.

## Back across spawns

At first a spawn, or a spawned world's end, dropped all snapshots, and a new one followed at once. The soak failed with seeds 0, 1 and 2 as soon as it lost nodes under
fixed-size jobs: its medley spawns every few steps, and a node went before the next snapshot was safe. The job ended with the right message, but it should have lived.

| Way | |
|---|---|
| Hold each spawn until a snapshot with the new world is safe | Not built. The children must run to be frozen, so a gap stays, and a spawn would cost seconds |
| A rollback goes back to the snapshot's members | Built. A spawn now calls for no snapshot at all |

- A rollback is a change of its own kind, `Change::Rollback`, which removes members and seats others again. As a move it could do neither.
- A restored rank gets the rollback's map and skips the epochs between. Had it adopted them it would have closed its channels to worlds that are alive again.
  Rollbacks over moves alone skip too, so that there is one path. A history records the skip, and `causeway check` allows only that one.
- Member, world and program numbers go back as well. Fresh numbers would have been simpler for the log, but the console skips repeated lines by member, and would have printed a child's twice.
- A snapshot stores no map. The job already keeps every epoch since its oldest snapshot, so the log's format did not change.
- The answers to spawns are all forgotten. A rank has every answer when it is frozen, and repeats a request that has none. So a rank that waits for a spawn can be frozen,
  and a snapshot that is due goes before the next spawn. Otherwise a loop of spawns would never leave it a gap.

Reading for this found four more ways to lose a job that spawns: a lost node aborted the spawn in progress, which ends a program with the default error handler; so did a
reboot of a child's node; a finished child on a lost node counted as a fatal death; and the end of each spawn struck idle holders off the snapshot, and put home's copy off as if it had been a move.

## In the simulator

The hard part was the checks, which judge one history, where a rollback makes two. They now keep a copy of what they know at each snapshot's mark, and go back to it with the job. Ranks of
the abandoned timeline are not stopped: they send messages that no living timeline has, and write lines, until their node hears. A frame that passes the fence is then a message that was never sent.

| Finding | Seeds until it showed |
|---|---|
| A snapshot could begin while a founder had yet to be started, since only a started one counted as unsettled | 18 |
| A new leader that had heard of a reboot, and not yet of any usable node, ended the job with "no node is left". It now waits while a surviving host is unheard | 2,097 |
| A standby was named, paused for 13 s, and replaced. On waking it took the spool from its successor. A claim now carries the version of the log that named it, and the latest wins | 2,317 |

Three other kinds of failure were the checks' own: a member's number is used again after a rollback, a node that reboots restores the same copy twice, and a second `--abandon` is a cause for a rollback.

## Two faults of the disk

A frozen rank unmaps its node's fence, and found it again by its name in the state directory. After an agent had lost that directory, the next periodic snapshot therefore killed every rank on the node.
The rank now asks its agent for the descriptor that the mount still holds, and does not run on until it has it. Running on meanwhile would have let it read stale files.

Each image checked the disk's free space and took it only as it arrived, so 180 at once all counted on the same space, and a lab's disk filled to 99% under its registrars. Room is now set aside with `fallocate`.
That does not cure the other half. While 3 GB of dirty pages were written out, the worst `fdatasync` of a small append took 0.68 and 0.46 s, and 0.39 and 0.36 s with the room set aside (ext4, a loaded machine).
A registrar that waits over 6 s leaves a command *pending*. Answering heartbeats from another thread would hide a dead disk, and was not built.

## The hours

[The runs that lose nodes for an hour](figures-of-earlier-releases.md#an-hour-of-losses) found nothing. MITgcm is slow across the reference link and often went back, so it made most of its steps afterwards.

| Soak, one hour | Jobs | Faults | Resizes done | |
|---|---|---|---|---|
| Seed 0 | 135 | 1,364 | 738 | Clean |
| Seed 2 | 86 | 1,318 | 720 | Clean |
| Seed 1 | 11 | | | Failed in its eleventh job: `causeway check` took a rollback that left the same seats for a refused move that had been made |
| Seed 1, with the check mended | 94 | 1,319 | 662 | Clean |

That failed run also showed a fault that is still there. Spawns are quick now that they cause no snapshot, and each is an epoch. A `shrink` of the medley found its plan stale for 30 s on end, and was refused.
