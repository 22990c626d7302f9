# The descriptors of event loops

## The problem

Zarr starts an `asyncio` loop, which holds an epoll and a socket pair for good. A Python rank that had written one array could then not move, and its job had no snapshots. The one such object that did move, the eventfd, was
spread over four files.

## The interface

Each kind is one file with four functions: `check` says why it cannot move and changes nothing, `save` reads its state, `make` builds it, and `connect` ties it to other descriptors once all are in place.
Numbers, duplicates and flags are common to all kinds, and stay outside.

| Kind | Its state comes from | Refused |
|---|---|---|
| eventfd | `fdinfo`, and a trial for whether it is a semaphore | |
| signalfd | `fdinfo` | |
| timerfd | `timerfd_gettime` between two equal readings of its count. The new one counts the expiries of the pause | `TFD_TIMER_CANCEL_ON_SET`, which watches one node's clock |
| epoll | `fdinfo`, and `kcmp` to prove that each number is still the file that was added | A watch whose number has been closed. A one-shot watch that has fired, since adding it would turn errors and hang-ups on again |
| Socket pair | `unix_diag` for the other end and shutdowns, and `MSG_PEEK` for a stream's bytes | An end in another process. Waiting datagrams, descriptors or errors, which cannot be read without being taken |

## Options that were dropped

- **Finding a socket's other end without netlink.** A pair's inodes are usually consecutive, which proves nothing. Sending a byte to see where it arrives would harm a pair with another process.
  A kernel without `unix_diag` therefore refuses the pair, as it did before.
- **Keeping an edge-triggered watch quiet.** One whose descriptor is ready, and whose edge was already taken, fires once more in the new copy. Draining the new epoll would also swallow real edges. Linux itself may report
  an edge more than once, so a correct program bears it.
- **Idle and listening sockets** are not carried. Their options cannot be listed, so a copy could differ in silence.
