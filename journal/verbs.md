# Verbs inside a domain

## The problem

Nearly every machine that runs a climate model has InfiniBand, RoCE or EFA, and a job had to give that up for its whole life in order to burst. A rank that holds a device cannot be copied.

## The options

The first three rows were measured with prototypes in C, on software RoCE in an emulated machine.

| Option | Verdict |
|---|---|
| libfabric, or librdmacm | Two descriptors stay after each close, so a move is refused. `ofi_rxm` crashed in 13 of 13 closes with frames on their way |
| A proxy on each node | Ranks stay clean, but a sleeping proxy costs 135 µs a hop against 12 |
| libibverbs alone, closed at each freeze | Nothing stayed in 320 cycles. Chosen |
| The crates `ibverbs` and `sideway` | The first links the library, which most nodes lack. The second has no datagrams yet. So 23 calls and 12 structures are declared here, with their offsets asserted |
| Reliable connections, and RDMA writes for long payloads | Not built. They need a queue pair for each peer and the program's buffers registered, with hooks on `munmap`, and they would bypass the sealing |

## The design

The device is only a second carrier for [direct sessions](../docs/internals/messages.md#paths). Keys, the trial of a path, loss and freezes are as for UDP, so a card that drops, repeats or corrupts can cost only time.

- Pieces were 1,310 bytes, and RoCE on a link of 1,500 carries 1,024. The sealer now takes the size, and the opener learns it from a bundle's first piece. On a real fabric they have 3,998.
- Loading the library takes the dynamic linker's lock, whose holder may be waiting for ours. So the library's thread opens the device with the lock released, after the rank runs again. No session begins meanwhile, or it would stay with UDP.
- After a trial by verbs has failed, a session by UDP stands in, for 3 s and then twice as long each time, up to 7 minutes. At first a pair's third try simply went by UDP for good. On a loaded machine the test then never saw verbs: two tries can be spent while the peer is still opening its device.
- A rank sleeps on one `epoll` of its socket and the device's channel. While all its senders come by verbs, it reads the socket only after a sleep.

- The receiver's device comes in a handshake of its own, `AcceptWithDevice`. The first version changed `Accept`, which the library in a kept job's images could not have read.

## Why it is off

`run --fabric` defaults to `udp`. Nothing here has met a real card, so its gain is others' figure: a hop of 2.5 µs on NASA's InfiniBand against 11.5 by TCP, and 16 against 30 on EFA. Our UDP takes 12.
`auto` should become the default once a card has passed the test and beaten UDP. With `udp` no library is loaded and no device is looked for, and a message costs a few more branches and one division for each bundle.

`verbs` differs from `auto` only at the start, where a rank with no device ends the job and gives the cause. Later it would be wrong to insist: a rollback to a node without a card must not end a job.

## Why ranks fell back to UDP

The first version's test failed 4 of 7 times: after a snapshot a session's trial arrived and its traffic did not. Opening the device anew, and forgiving all losses for 2 s, had not helped.
We printed each offer, trial and close, the result of each `ibv_post_send`, and both ends' counts of datagrams. There were two causes, and a rule that made either last.

| Guess | What we saw |
|---|---|
| The snapshot's fork takes the pool's pages, or a reopened device is stale | Wrong. Twelve snapshots in a row left both ranks on verbs |
| Software RoCE drops part of a burst of 90 pieces | Wrong. In 80 s of closing sessions, each end received all that the other sent: 2,503 and 1,687 |
| The kernel refuses the program's thread | Right: `EACCES` |
| The losses are not real | Right |

**A thread's credentials.** Software RoCE is told of a send by a `write`, which the kernel takes only from a thread with the very credentials that opened the device, compared by address.
The library's thread opens the device and mostly sends the trial, and the program's thread sends the traffic. A thread that calls `capset` gets credentials of its own, even equal ones.
In the first version every restored thread did, and the test had moved both ranks before its snapshot, so the snapshot was not to blame. That is by reading; we did not run that tree again.
Today only a copy that has borrowed capabilities does, as under an agent without root. The test's agents are root, so its rank 0 calls `prctl` to the same effect, and then got `EACCES` with each device that it opened.

| Cure | Verdict |
|---|---|
| Give up capabilities before threads are made | A thread's old id cannot be had without them |
| Open the device on the program's thread | The library's thread and the program's others would be refused instead |
| Send such a thread's datagrams by UDP | Works, but a rank that has moved would never use verbs on that driver |
| After the first refusal, leave other threads' datagrams to the opener | Chosen. It costs a copy and a wake. A card that is told by a store to its memory should never get there |

The refused request is queued all the same, and completes with the next. The first version did not count it, so its count of free slots went wrong too.

**A probe that crosses a confirmation.** On a busy emulator 90 pieces take about 300 ms to send, with the rank's lock held. The peer probes after 175 ms, the probe asks only about what has just been confirmed,
and delivery takes that for a lost confirmation and closes the session. UDP was spared because the guests' sockets are too small for long payloads, which went through the agents.
Such a probe now closes a session by verbs only if nothing has left by it for 150 ms. A frame that is really sent again still closes it at once.

**The rule.** Every close sent a pair to UDP, for twice as long as the last time, and nothing ever reset that. A few false alarms kept it there for minutes, and so would a rare real loss in a long job.
Now only a trial that does not arrive counts against verbs, and one that arrives clears the count. By itself that did not do: the sessions closed as before, and their retries came up to 30 s apart.

## What it costs

No real card has run this, so there is no time. These are read from the code.

| For a message | Aim | Built |
|---|---|---|
| System calls, while the receiver spins | 0 | 0. Software RoCE itself makes one for each send |
| Copies when it is received | 1 | 1. It is opened in its slot. A frame of several pieces is joined first, which makes 2 |
| Copies when it is sent | 1 | 2: into the bundle, where it is sealed, and into a slot |

**Each snapshot still closes the device,** and the sessions are made anew, as they are for UDP. Only the close lies in the pause. Leaving the device out of the image would need the driver's heap to be forgotten in a restored copy.

A moved rank keeps home's libraries, so home needs the driver of a cloud's card. A change of driver has not been tried, nor have InfiniBand's local addresses or EFA.

## The test

`tests/recovery/verbs.rs` runs two ranks on two emulated nodes with `rdma_rxe`, and reads their path from `status`. It drops one packet in 200, then all, moves a rank to a node with no device, swaps both, takes a snapshot and cuts a node's power.
A path counts only if it is still there after five steps and after ten, for both ranks: the first version looked once, at rank 0, and could pass on a trial alone.
The job's output and files equal an undisturbed run's.

With both cures it passed 21 times of 21, as six labs of three or four rounds (`VERBS_ROUNDS`), on 32 cores at a load of 60 to 100. A round took about 100 s. It was not run with one cure alone to its end.

## What the default path pays

Too little to tell on that machine. A hop of 8 bytes by UDP was timed in turn with development builds that lack verbs, 20,000 round trips a run. The figures are each run's median, in µs.

| Build | Runs | Best | Median | Runs over 19 |
|---|---|---|---|---|
| With verbs, switched off | 18, then 30 | 5.3, 6.1 | 6.6, 7.2 | 4, 4 |
| Without | 18, then 30 | 5.2, 5.2 | 6.3, 6.6 | 0, 3 |
| Another without | 30 | 5.1 | 6.5 | 5 |

The slow runs first looked like ours, until the second series had them in all three. The medians lean 5 to 10% against the change, which a few branches cannot explain, and in the first series the best run's tenth percentile
was 5.0 in both. In the second, the median of that tenth percentile was 6.0 against 5.9. It should be timed again on an idle machine.
