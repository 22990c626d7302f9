# Undoing files

A rollback replays a stretch of the program. Without an undo it appends its log twice, adds twice to what it reads and rewrites, and fails on
an exclusive create. The writers are the console's file server and up to 2,000 keepers, on a file system such as NFS, and any of them may die or
stall at any instant.

## Who decides which old state is the oldest

| Option | Why not |
|---|---|
| A log for each writer, replayed backwards | Needs an order between nodes. Clocks are not good enough, and a file's own change time has a grain of milliseconds to a second |
| One shared log | Appends are not atomic on NFS |
| The console numbers the records | Every first touch waits for the console. A cloud that shares home's disk would stall in a cut, a paused `run` would stop home's writes, and the order would have to outlive the console |
| Copy each file that is opened for writing | A 10 GB netCDF file would be copied for each rewritten header |
| **The first record wins, by the file system's own `link`** | Chosen |

A writer reads the old state, offers it under a name that depends only on what it describes, and then makes its change. Nobody changes a thing
before some record of it exists, so the first record was read before any change. There are no locks, and a writer that dies leaves either a whole
record or none. Records say how things *were*, so they need no order, a rollback can be repeated from any point, and a mark is one `mkdir`.

Names go by path and bytes by inode. A deleted or replaced file is kept by a hard link, so it costs no copy and comes back with its inode number,
which a restored rank checks. The price of paths is that renaming a directory records all that it holds. Keys made of a directory's inode would avoid
that, but inode numbers of removed directories are reused within the interval, and NFS gives no time of birth to tell them apart.

Overwritten bytes are copied once an interval. With the page cache warm that made a 1 MiB overwrite take 1.2 ms for 0.3. Appends and new files copy nothing.

## Wrong guesses

- **That ranks stand still during a mark.** A snapshot can be given up at any step, and its mark then races with running ranks. One writer saves a
  block in the new interval and changes it; another, still in the old interval, saves the changed block there, and the older interval wins. A writer now
  checks, after reading and before offering, that its interval is still the open one. Intervals are merged only behind a snapshot that was taken in full.
- **That a directory's mode can go with its inode.** The seeded test found a directory that was changed, removed and made again. It goes with its name now.
- **That a file system can go by its highest directory.** Device numbers differ between hosts, so the first version named a file system by the topmost
  path on it. A cloud node that shares the job's directory has another `/`, so one file had two identities, and the independent check saw a healthy job end with a false clash.
  The store's own file system now needs no name.
- **That every attempt can be recorded.** A model that removes `STOP` in case it is there would claim that name, and a rollback would take away the
  `STOP` that the user made afterwards. A call that is sure to fail records nothing.

## Other writers

This section is the first design. [Whose change is it?](whose-change.md) replaced its bounds by outcomes.

A dead node cannot say what it wrote, and the keeper never learns whether a call succeeded. So each writer keeps bounds in a ledger: how far it wrote,
how much it appended, and when. A file beyond those bounds has another writer, and the rollback stops before it changes anything. The bounds err toward
missing a clash, since a false one ends a healthy job: another's write that adds no bytes, within 2 s of the job's own, is not seen. On a network's file system
a ledger may die with its node, and time stamps come from another clock. There, unexplained growth after such a death is a warning, and what was undone is kept for good.

What is undone could be dropped once the job is past that point again, but nothing tells when that is: the job may be slower, or write other text.
It is kept until the job succeeds.

## Commands

A command's changes to files are undone like the rank's own. Nothing can tell whether it did more, such as submit a job. Stopping the rollback would end every model that
calls `gzip` or `mkdir`, so the rollback goes on and names the command. The first command after a snapshot waits until the console knows of it, since its node may die next.

## Hiding the journal from the job

The kept link made a renamed file show two links, which is enough for `gzip` to refuse it. The store showed in home ranks' listings, so `find . -type f -delete` wiped the journal.

| Option | Why not |
|---|---|
| No link for a rename, only a record of the new name | A rename over another file, or the removal of one of two names, still needs the link |
| The store outside the job's directory | A hard link needs the same file system, and no other place there is sure to be writable |
| Correct `stat` and `readdir` in the preloaded library | Misses static programs, and the C library's own calls, as in `glob` |
| **The keeper answers those calls itself** | Chosen |

The keeper answers only if the file has a name in a store, or the directory holds one; the kernel runs every other call. It lists through a copy of the caller's descriptor, so positions
stay the kernel's. Before Linux 5.19 a signal can take a caller out of its call while the keeper writes to its buffer, so there the keeper answers nothing.
The file server subtracts the same links. The price is one more look at the file for each `stat`, which had taken 13 µs and now takes 25 to 30 on a busy machine, and that `fstat` is shown at all.

A second cause of wrong counts outlived the rollback: a renamed file was set aside under its new name by one more link. A file that stays or comes back is no longer set aside.

## Removed directories

A directory cannot be kept by a link, so it comes back with another inode number, and two checks then refused the rank: the target's, which takes an equal number as proof of shared
storage, and the restored rank's, of its open descriptors. The first now also accepts an equal ancestor in the same mount that holds a store. Any ancestor would not do, since the roots of two file servers
often have one number. The second passes over directories in a rollback. Moving the directory into the store in the place of `rmdir` would keep its number, but a process could then go on creating files in it.
A test must hold the old directory open, or ext4 may give its number to the new one and hide the fault.

Owners and extended attributes have records of their own, made only by a call that changes attributes or a directory's name. Putting them into every file's shape would cost each first write a round trip more.

## Lines that differ in a replay

A replay skips by count, and at first showed differing lines only if the rank ended among them. One that took another course and ran on lost them. Nothing tells a new time from a new result, so all are shown now.
They go to standard error, because most are times, and a second copy on standard output would break whatever parses it. That needed an exact comparison: hashes back to the oldest needed
snapshot in place of the last 1,024 lines, and the hash of an unfinished line in each mark. Without those, equal lines would be shown again.

## Input

Input since home's copy was all in memory. Refusing a rollback past some size would have bounded it at the cost of protection, so it is spilled to the store, in nameless files that go with the process.
With 124 MB of input since the snapshot, `run` peaked at 56 MB, and the rank's sum was right after a rollback.

## On real programs

MITgcm's coupled case, 720 steps on seven ranks at home and in a cloud, with a snapshot every 3 s, lost six nodes: five killed and one paused. Of its 2,453 files, all but the seven
logs were the same as stock MPICH's. The two logs that were compared line by line had the same length and the same monitor output. Each rollback took 0.2 to 0.3 s from when the log
gave the node up.

Two more faults were found by reading. The journal's hard link made a file that a rank had deleted, and still had open, look as if it had another name, which stops moves and snapshots; links
in the store are now counted out. And `cp` gives a file its bytes by an `ioctl` on XFS and Btrfs, which no ledger would have explained. Only the first has a test.

Undoing 12,000 files took 1.6 to 2.2 s with the checks on one thread, and 1.6 to 2.8 s on 16 threads; on tmpfs it takes 1 s. So threads gained nothing on a busy local disk. They were kept for file
servers, where each call is a round trip, but none was at hand to measure.

A later attempt at 1 s set a new file aside by one rename in place of a link and a removal, and synced the copies of undone bytes 256 at a time. In turn with the old code, at a load of 100 to 230, it took 2.1, 2.7, 2.8, 5.2 and 6.1 s
against 2.8, 3.7, 4.6 and 4.7, so the gain is not established. A profile gave 0.3 s to reading records, 1.4 s to the 2,000 appended logs and 0.8 s to the 10,000 new files. A plain loop took 1.1 to 1.5 s for those renames on the same disk,
and the kernel makes renames between directories one at a time. So 1 s is out of reach there for any design that frees the names before the ranks run. The logs could be made cheap by one archive of all their tails, unpacked later. That was not built.
