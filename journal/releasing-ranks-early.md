# Letting a rank run on before the mark

## The problem

Every rank stood still until the console had marked the files and streams. The design needed two wide-area round trips for that, and the code had come to take eight or more. In a lab with 400 ms, four ranks of a few MB
stood still for 3.6 to 4.0 s in each snapshot. The whole job also waited for its slowest node, which [matters among hundreds](where-the-time-goes.md).

## First, nothing needless inside the stop

| What a stopped rank asked home | Now |
|---|---|
| Its program, directories and open files, by name | Its mount answers from the cache. The rank lists what it assumed, and its agent checks that beside the flush |
| Whether each memfd's name is a file | Its mount knows that none is |
| The whole survey again | Only the part that asks no file system. We had meant to drop it, but nothing else checks mapped locks and ties |
| Which kind of lock it holds | Known from the staging |
| A look at each input | In the survey's one batch |

That alone took a home rank's gap from 4.0 s to 1.5 s, on a busy machine. We had aimed at three round trips, and got nearly four: the agent still describes the mapped program. The next part hides those.

## Then, running ahead

Senders keep what is unconfirmed, so a rank can run on as soon as it is copied, if no rank that has yet to be copied sees what it then does. A node's *gates* see to that. They are a pure function of the job and the node's facts.

| Gate | How | Without it, a rollback gives |
|---|---|---|
| A rank that has yet to be copied gets no message of one that runs ahead | The sender's agent flags the frame, and the receiver's holds it | A message that was received and never sent |
| Nor a confirmation | The same | A message that is confirmed, and that nobody has |
| No rank is copied until its node's others have stopped | As before | A signal that was sent, and is not pending |
| No rank runs on until its node's others have been copied | All of a node's ranks run ahead, or none | A signal that nobody sent |
| Changes to files wait for the mark | The keeper queues each watched call that could leave the rank, a wrapper's too | A write that the replay makes again |
| Taking a lock waits | The same | A rank that was refused a lock which nobody has |
| Giving one up waits | `close` first makes a call that is held | Two owners of one lock |
| Output, effects and the notes on inputs wait | The keeper withholds later output, and reports the input offset of the stop | A line that comes twice, or an answer that no later check covers |
| Open inputs are looked at before any rank runs on | A *baseline*, at the staging, which is compared once the mark's interval has noted them | A replay that reads other bytes |
| A node that gives up before the mark spoils the snapshot | It has no images to vote with | Any of the above, since its gates have opened |

Frames are held and not dropped, since a repair costs over 200 ms. A datagram between ranks passes no agent, and a stopped rank loses its keys. So from the staging to the mark all frames go through the agents.

A node waits for the mark, as all did before, if one of its ranks:

- has the library of an older release;
- could store to a file through a shared mapping;
- has an input open that it had not at the staging, or the job records no changes yet, as at its first snapshot;
- has a lock through its wrapper's descriptor, or has once ended a lock by a raw `close` while it ran ahead. That cannot be held, so the agent looks at the mark, and that one snapshot fails.

No rank runs ahead of a snapshot that suspends the job or carries a move.

| Four small ranks, 400 ms, on a busy machine, one run each | Longest gap at home | In the cloud | Stop to mark |
|---|---|---|---|
| Before | 4.0 s | 3.6 s | The same |
| Nothing needless in the stop | 1.5 s | 1.9 to 2.3 s | The same |
| Running ahead | 0.06 s | 0.8 s | 4.1 s |
| And files described as of the stop | 0.06 s | Under 0.05 s | 1.2 s |
| The same with a wrapper, an input open for update and a locked output | 0.13 s | 0.5 s | 1.2 to 1.7 s |

Those ranks made no write while they were timed. In the first two rows a thread also polled for a stop file, which adds to the cloud's gap.

## The models

`crates/control/membership/tests/early_release.rs` has three ranks: one at home on the disk itself, and two on one node in a cloud. They send, reuse a buffer, signal, write, read, lock, unlock and print,
in every order. Any frame may come late, twice or never. Each rank stops, is copied and runs on at any time. A node may give up, and another process may change an input.

A written rule for a consistent cut would have had the blind spots of the design. So the model has none. It first collects every state of the same job with no snapshot, and
requires that the images and the marked files together are one of those. It also requires that the mark always comes. With all ten gates it finds no fault in 3.5 million states, and without any one it finds one.

That model states the design. The coordinator's model runs the real review, with its crashes and late news, and requires that no snapshot is safe whose gates were open too soon. The simulator holds frames and lines,
and keeps each rank's share of a cut from the moment of its copy.

## What we had wrong

- A first build was lost with its machine. It had cut a rank's gap at 400 ms from 3.3 s to 0.04 s. Its tester, a model, then showed wrong answers. A rank that ran ahead could read an input through an open descriptor,
  or a file that it had open for update, and its shell wrapper could act. An input that changed in that window was covered by no check. The quick fix made all such ranks wait, which is most real models. Hence the baseline.
- The rule that we began with was that no rank, before it is copied, sees what a copied rank did afterwards. It is not enough. Nobody keeps a copy of a signal, or of a store to shared memory, so the other direction loses it.
- Our first gate for a node was that its ranks have all *stopped*. A stopped rank still collects signals, until its image has them.
- We had listed a direct read of the sender's buffer as needing a gate. It needs none, since the buffer changes only after the reader has confirmed.
- Running ahead first made the mark later. Each frame that a rank heard put the agent's lookups in doubt, so it asked home at every name. Its open of the program also dropped the running rank's code from memory.
  The agent now sees the files as of the stop, and its opens keep the pages.
- The first hold also caught the library's own `bind` as the rank woke, so no rank ran ahead. Both models passed, and only the lab showed it.
- We once judged it not worth building, since a large rank's copy fills the round trips. That counted two of them, and no slow node.

## A second reader

A tester, a model that had written none of this, read the gates and ran its own job at 400 ms, with 8 or 12 ranks. A replay that repeats its lost course would hide a broken cut, so every value was random and named the one before it.

| Part | What |
|---|---|
| Chains | Short and long messages between all ranks, accumulates, appends, buffered writes, overwrites with `fsync`, cuts, children's writes, temporary files, `/dev/shm`, a shared window, and standard output. Standard input and signals were counted |
| In the window | A paused agent or console, an agent's restart, a loss, a drain, `SIGUSR1`, `MPI_Abort`, `exit` and `MPI_Finalize` |
| Result | Six jobs lost about 20 nodes, most straight after a snapshot. No chain broke, and no hold outlasted its snapshot. Three more ended in the window, with their last lines |
| Not run | MPI-IO, collectives, sockets, NFS, a rank of the last release, and that job with a gate taken out |

It found three things.

- A replay was once accused of another process's change, and rolled back again. The console reads the records before the files, and took two looks. An append and then an overwrite each fool one, since each makes a new kind of record. It now takes six while a name stays suspect.
- Two tests of a changed input passed with no baseline. Their cloud ranks had the input open too, and failed the snapshot by their own check. They no longer have, and both tests fail without the baseline.
- No shared mapping below `/usr` kept a rank waiting, though a user's may be made writable before the mark. Only the system's directories are exempt now. This was read from the code, and not reproduced.

## What is left

- A rank that makes a call on a file in every step stops at the first, until the mark.
- The staging takes up to ten round trips for a cloud rank that hears frames, for the reason above. Ranks run meanwhile, but without their direct sessions.
- The baseline passes over a file that the job has itself changed in the interval before the mark or after, since the job's last writes may still be on their way. Another process's write to such a file, between the
  copy and the mark, is not noticed. A rollback then gives what a rank that waits would have given: the write counts from the snapshot on.
  The lost course may have read the old bytes for a moment, so its lines on a terminal are marked as differing.
