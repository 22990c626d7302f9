# Seeing the file calls of ranks that reach the directory directly

A remote rank's calls all pass through the console. Home's ranks use the shared file system themselves, and a rollback must still
undo what they did. The mechanism had to see every call, need no root, start in the middle of a run, cost a job that never
bursts nothing, leave ranks movable, and keep 512 nodes' data out of any one process.

## Options

Microseconds a call, on ext4, three runs each, on a shared 32-core virtual machine at a load of 20 to 30. The watched rows come from
`crates/state/undo/examples/watched.rs`. The mount is Causeway's own, on a lab with no delay: a local pass-through mount would save its
network hops but not its two copies or its lookups, so that row is an upper bound.

| | A call that is not watched | 4 KiB write | 1 MiB write | Create, write, close | `stat` |
|---|---|---|---|---|---|
| Nothing | 0.21 to 0.24 | 4.9 to 5.2 | 313 | 31 to 37 | 2 |
| Seccomp notification, recording | 0.24 to 0.29 | 31 to 33 | 316 to 349 | 140 to 164 | 2 |
| A FUSE mount | 0.22 to 0.24 | 68 to 191 | 2,000 to 3,400 | 10,000 and more | 4,000 and more |

- **Standing in for the C library** costs nothing and sees too little. A preloaded `write` saw none of the writes of a million
  `fprintf` calls, since glibc calls itself directly. Static programs and raw calls escape as well.
- **A local mount** cannot be slid under open descriptors, so every job would pay from its start. The kernel's own pass-through needs
  root and then hides the writes. The mount would also take Lustre's striping calls and the page cache's coherence from the program.
- **Seccomp with a handler in the rank** (`SIGSYS`) is quicker, but kills any command that starts without the library, and any thread
  that blocks the signal. It was not built.
- **Seccomp user notification**, answered by a thread of the keeper, was chosen. The call runs in the rank after the keeper has looked,
  so no data moves. Children inherit the filter.

A filter cannot be switched off, and cannot tell a file's descriptor from a pipe's. Even a write to `/dev/null` costs 14 µs with it.
So it goes in late: the rank's library puts it on all threads before the first snapshot, and the keeper puts it on later copies before
they start. A job that never bursts has none. A process that began before the filter, such as a wrapper, would go unseen, so the keeper
checks every descendant, and the snapshot is refused until there is none.

Leases later needed lookups shown too, which took `stat` from 2 µs to 13.

Of the 26 µs that a watched write adds, the wake-ups take about 10, and `/proc` most of the rest. Keeping `fdinfo` open would save about 5. It was
left: the C library's buffer is the file system's block, which is 1 MiB on NFS and Lustre.

## Sparing `stat` the keeper

With leases, hidden links and temporary files all looking at it, a watched `stat` had come to 38 µs for 1.3. A call that the keeper lets through unread takes 12 µs on the
same machine, so no work on the keeper could come within ten times the plain call. The call must not reach it.

| Way | Why not |
|---|---|
| Leave `stat` out of the filter, and correct it in the library | A static program would see the journal's links and pass a lease |
| A page that the agent shares with ranks | Each command would have to map it, and each move to drop it and find it again |
| The rank reads the list of leases itself | An open and a read for each call |
| **A permit that lasts 20 ms** | Chosen |

The filter lets a `stat` pass if a register that the call ignores holds a mark, so whatever does not know the mark is still watched. The library makes the call that way, and makes it again without the mark if the answer shows a
second link or a leased inode. It has the leased inodes as a table of bits, which the keeper writes into it on request. No new wait was needed for that to be safe: a lease is already granted
no sooner than 50 ms after keepers were told, and the permit's age is checked *after* the call, so a pause cannot stretch it.

| Microseconds, at a load of 100 to 140 | Plain | Before, one run | After, three runs |
|---|---|---|---|
| `stat` | 1.1 to 1.3 | 38 | 1.5 to 1.6 |
| `stat` of an absent name | 0.6 to 0.7 | 24 | 0.8 to 0.9 |
| `fstat` | 0.6 | 24 | 6.3 to 6.6, and once 24 at a load of 218 |
| Open and close | 2.5 to 2.9 | 58 | 23 to 26 |
| Write 4 KiB | 5 to 6 | 40 | 34 to 38 |

Half of an open had been the library's own `readlink`, which woke the keeper a second time. What is left of `fstat` is such a `readlink`: only the name in `/proc` tells that a file's one link is the journal's.
Writes were left alone. A permit for them would have to hold against a rollback and keep the ledger's bounds, and MITgcm's keepers woke about 220 times while an atmosphere rank computed for 10 s.

`mprotect` goes the other way. Allocators call it too often to show, so the library marks it, in a process that has ever mapped a file which it could write.

## What went wrong

**Signals.** The kernel's wait for the keeper can be interrupted, until the keeper has taken the call. Under a timer of 5 kHz whose
handler lacked `SA_RESTART`, 158 of 20,000 writes to a plain file failed with `EINTR`, which no program expects, and on which the C library
drops its buffer. After the fact, a handler cannot tell which call failed. So in a watched process the library gives every handler `SA_RESTART`, which
leaves the call's number in the context, and a wrapper turns the restart back into `EINTR` for the calls that really wait. None then failed.

**A pause.** A node can stop between the keeper's look at the timeline and its answer, and return after a rollback. So a look that took over 2 s is repeated. What remains
is the few instructions between reading the clock and answering.

**Queues.** `io_uring` and Linux's own AIO would carry writes past the filter. A watched process is told that the kernel lacks them, and the library [stands in for AIO](bugs/a-snapshot-takes-asynchronous-io-from-a-home-rank.md).

**A shared position.** The keeper is not told when a call ends. Two threads that write through one descriptor can both be let through at the same
position, so the second is taken to reach as far as both together.
