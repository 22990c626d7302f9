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

The device is only a second carrier for [direct sessions](../docs/messages.md#paths). Keys, the trial of a path, loss and freezes are as for UDP, so a card that drops, repeats or corrupts can cost only time.

- Pieces were 1,310 bytes, and RoCE on a link of 1,500 carries 1,024. The sealer now takes the size, and the opener learns it from a bundle's first piece. On a real fabric they have 3,998.
- Loading the library takes the dynamic linker's lock, whose holder may be waiting for ours. So the library's thread opens the device with the lock released, after the rank runs again. No session begins meanwhile, or it would stay with UDP.
- After a session by verbs has failed, one by UDP stands in, for 3 s and then twice as long each time, up to 7 minutes. At first a pair's third try simply went by UDP for good. On a loaded machine the test then never saw verbs: two tries can be spent while the peer is still opening its device.
- A rank sleeps on one `epoll` of its socket and the device's channel. While all its senders come by verbs, it reads the socket only after a sleep.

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
The job's output and files equal an undisturbed run's.
