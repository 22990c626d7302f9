# Parted neighbours both hold a flock in $TMPDIR

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a flock on a staged file"
- Rank: 2 (model-labelled)
- Kind: wrong answer (two holders of an exclusive lock)
- Takes: plain use, and a move
- Promise: V2; the old manual's `moving.md` ("all ranks there are checked against what they would have found had nobody moved")
- Shows: two ranks of one node take turns by `flock` on a lock file that the job script made in $TMPDIR, or on a directory there (`LOCK=.`; also `flock DIR COMMAND` on one that the ranks made). After one has moved, both hold LOCK_EX at once, with status 0. If the ranks made the lock file themselves, the move is refused, as it should be.
- Repeats: 3 of 3; the control (no move) is right.
- The tester's cause: (from the behaviour and the manual) a staged file follows as an equal copy, and a directory has a copy on each node. An open for reading passes, and nothing looks at `flock` on a temporary name.
- The tester's idea for a fix: while a rank's former neighbours are elsewhere, take a lock on a temporary file that it did not make for a write to it, so that the job stops by name, or settle it on the first node.
- Regression: no. The release is wrong too.
- Found by: the clients tester (a model)

## The fix

The tester's cause was right. The keeper now takes the lock itself, through the caller's descriptor, once the nodes of the rank's former neighbours say that their copies are not locked against it.
An exclusive lock is taken under a claim on the name. The kernel ends a lock as ever, so no state can go stale. A caller that waits has a thread of its own, and a signal or a move restarts its call.

| Way | Why not |
|---|---|
| Stop the job at such a lock | `flock $TMPDIR/lock COMMAND` is ordinary, and HDF5 locks each input |
| Keep the lock on the first node | That node may be switched off, and nobody tells a keeper of a `close` |
| Claim the name for a shared lock too | All ranks that read one HDF5 file would take turns |

The first version let two ranks of a shared disk lock `$TMPDIR` itself, since that directory took no notice of who had it.

- Other test: `parted_ranks_take_turns_by_a_lock_on_a_temporary_name`.
- Cost: a round trip for each lock, unless the rank alone has written the file. A waiter asks every 20 ms, and has no place in a queue.
- Left: such a lock [does not order changes to the job's files](a-flock-in-tmpdir-does-not-order-changes-to-the-jobs-files.md).
- Left, by reading: record locks, kernels before 5.19, and a call that was already waiting in the kernel when another node first asked. On a shared disk, an exclusive lock misses a shared one of a moved rank that began on another node.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
