# Whose change is it?

Testers (models) found 29 ways in which a rollback lost or kept the wrong thing. They had three roots. The journal recorded attempts and guessed their authors
from sizes and times. It read a missing record as no change. And where a link failed it kept a copy, which is another file.

## Learning what a call did

Seccomp shows a call before it runs, and never its result.

| Option | Why not |
|---|---|
| The keeper makes the call itself | It would have to match the thread's umask, namespaces and rights, and pass new descriptors back. A mistake there changes what an undisturbed job does |
| Hash what each write carries | It doubles the cost of a large write, and overlapping writes of two nodes have no order |
| Predict with `access` alone | It misses `RENAME_NOREPLACE`, a directory that is not empty, and every race |
| **Look again once the call has returned** | Chosen, with `access` only where the answer is needed beforehand: a change that cannot be undone must be told before it runs |

A call has returned when its thread makes another, has ended, or is blocked in a call that changes no file. A thread of the recorder looks for the last two every 50 ms, and only
while a call is open. Of a thread that runs, `/proc` says nothing, so after 40 such ticks a call counts as over, but never as failed. User time in `/proc/PID/stat` looked like
proof of a return, and is not: the kernel scales it, so it grows during a long call too.

A ledger's line is written before the call and allows for any outcome, and is narrowed afterwards. So a writer that dies only makes the check weaker.

- **Files.** The size and stamp after the last call replace the length that was asked for, which for `cp` is 2 GiB, and the clock with its 2 s of slack. A file server stamps a file when
  it gets the bytes, and asking sends them, so there the writer asks only after a second's rest, and a later stamp was at first only a doubt. It is [now a clash](undone-bytes.md#the-manuals-limits).
- **Bytes.** The ledger has the ranges of old bytes that the job overwrote. A saved block that differs from the file anywhere else is a clash, on any file system. Undoing only the
  ranges and going on was considered; the other writer may have written inside them too, so it stops.
- **Names.** Each file that arrives at a name or leaves it is noted by inode and handle. A name counts only if some call changed it. Every file that the job took from it, and the one that is
  there, must be the first or one that the job put there. Times of birth would not do: ext4 gives a freed number to the next file within one tick of the clock.

### Wrong guesses

- **That counting arrivals and departures would do.** All ranks often remove one file together, and each is let through. Identities count once.
- **That a call on a name that is taken, or from one that is free, must fail.** Another rank can change that first. The old code recorded nothing for such a rename, so its target was never undone.
  A test with four shells that fight over a lock, a flag and a rotated file found that in its first run.
- **That a source which still has its file shows a failed rename.** A command's last call has no next one. By the time it was looked at, the next `mv` had moved the file back, and the
  rollback blamed a stranger in 6 runs of 6. Open calls on names are now settled before any later change, and a free name that is still free counts as unknown.

## Missing records

Each ledger lists the records that its changes relied on. That alone fails if the ledger goes too, or if a later writer makes a swept record anew with a later state. So each interval begins with a
plain file and a broken link, which are its oldest entries: a sweep by type or age takes one of them. Errors of the keeper's own, such as a lack of descriptors, rule a rollback out instead of
passing for a call that will fail.

## Files that cannot be linked

| Case | Now |
|---|---|
| Another mount | An annex there, in the highest directory that takes the link. The job cannot remove that one, so the annex never makes an `rmdir` fail |
| Another user's file, renamed | No link. Both names are recorded, so the rollback finds it and renames it back |
| Another user's file, removed | Told as a change that cannot be undone. Moving it into the store would need the keeper to answer the call, and leaves a gap in a rename over it |

No copy is kept, so no kept file's inode number is ever freed, and that number is enough to name its records.

## Files that must not change in place

An archived file shares its inode with the journal's link. A mapped store and a paused `write` pass no check. In all three the names go to a copy. The old records are about the old inode, and a
rollback to an earlier snapshot needs them. Aliases between inode numbers would have touched every reader. Instead the replacement is recorded as if the job had made it, and the undone intervals
are merged into the one before: a record of how things were stays true whatever happens later.

The first version forgot that a restored rank checks the inode of each file that it had open. Every tester's script passed, since none had such a file open at the snapshot; the seeded checker lost 3 runs
of 12. The journal now notes each replaced inode, and a node asks the console for those before it restores. A mark on the copy itself would have needed no message, but NFSv3 has no extended attributes.

A killed node cannot be told from a paused one, so any lost rank's mapped file is copied. A keeper that has seen its rank end says so, which spares the survivors' files.

Linking every file at its first write would let a rollback survive its removal too. But `gzip` and `xz` refuse a file with two links, so it would break the very day that it was meant to save.
Instead the console looks the latest interval over every 3 s, for at most 2% of the time, and a finding that repeats brings a warning and a new snapshot.
Repeating was not enough at first: a busy log grows between the reading of its ledger and the look at its size every time, and the independent check got two false warnings. The file must now
be unchanged between the two findings too. A rollback looks only once the writers have stopped.

## What it costs

A debug build on ext4, at a load of about 90, three runs each: a watched 4 KiB write takes 44 to 53 µs for 29 to 34, and a create and close 170 to 280 for 120 to 210. Undoing 12,000 files of 2,000
writers took 3.3 s in one run, within the old spread. MITgcm's coupled case lost two nodes in a burst, and its 8,187 files matched stock MPICH's.
