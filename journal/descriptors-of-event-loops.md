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

## Single sockets

One `getpwuid` under SSSD leaves a socket and a mapped cache for good, in a shell too. That, or one unused socket, took a job's snapshots away.

- **Idle and listening sockets** were at first left out, since no call lists their options and a copy could differ in silence. Now each option number below 128 of five levels is read, and compared with a new socket's.
  Known ones are carried, and any other difference refuses. Three unexpected numbers differ for every listener (`IP_PROTOCOL`, `TCP_ZEROCOPY_RECEIVE`, `TCP_AO_REPAIR`), so a later kernel may add a needless refusal.
- **A connection comes back reset,** and not merely closed: SSSD's client repeats its request only for the first. TCP repair needs privileges and the old address. A tunnel would hold the first node, and no rollback can take bytes back.
- **SSSD's cache** comes back as a file with no name, for which the client opens the new node's. Its mapping travels as bytes, since a thread may be inside a look-up.
- **An `io_uring` is withheld, not carried.** A keeper sees nothing that a ring does to files, so a ring that was idle in a snapshot could write unrecorded bytes after it. Watched ranks already got `ENOSYS`. libuv makes its ring before
  the watch, through `syscall`, so the library now gives that answer from the start. liburing makes the call itself, and still holds its rank.

A listener without `SO_REUSEADDR` cannot return to a node while a connection that it closed there is in `TIME_WAIT`. The move is refused.
