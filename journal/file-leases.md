# Files at nearly home's speed

Shared leases, standing opens and leases on families of names, which this page describes, [were later deleted](what-a-lease-vouches-for.md).

## The problem

From a cloud at 60 ms, 50 small files took 13 s: a lookup, a second lookup, a create and a close each waited for home. One of MITgcm's dumps took 20 s, and the burst ran at 0.23
of home's speed. [Ordering writes with messages](order-of-writes.md) then made it worse: a line of a log cost the next message a round trip, and so did each read after one.

## What needs a lease, and what does not (reasoned)

| Option | Verdict |
|---|---|
| A lease on the directory | Every node of a model writes its tiles into one directory, so nobody would keep it |
| One lease holder for each domain | Needs a server in the domain that survives its relays, and still clashes with home and the other cloud |
| **Keep everything until the rank hears from another node** | A rank can learn of a change only through a message, so until then an old answer is a race that it could have won anyway. A dump needs one look at its start and one flush at its end, with no state at home |
| **A lease on an open file** | For what must outlast messages: logs and inputs |

Both were built. The second is asked for only after it would have saved a wait, and is never waited for, so a file that is opened, written and closed costs home nothing more.
A lease does not cover `close`: after a message "checkpoint done", another rank may delete the old one without ever touching the new.

Three things follow from answering locally.

- **Free names.** Home sends four bytes for each name in the directory. With 1,500 nodes that is quadratic, so past a budget it sends only the *family* of the name asked for.
- **Inode numbers.** A file that home has not yet made needs one at once, and gfortran remembers it. The mount invents one, and home uses it for that mount. A pool of `O_TMPFILE` files
  would give real numbers, but NFS has none, and two nodes that make one name need the translation anyway.
- **Rereading.** Times cannot vouch for what a node wrote, since another's write in the same tick of the clock leaves them equal. So the node sends a hash, and home reads the file.

## What the measurements changed

| Step | Seen | Change |
|---|---|---|
| News was counted for the whole node | MITgcm's trace showed three round trips a file. Frames for the atmosphere's ranks kept putting the ocean rank's answers in doubt | A rank's horizon moves only when it returns from the library. Its dump of 24 files then took 0.07 to 0.14 s |
| `status='new'` | `examples/coupled --tile-files`: 1.8 s for a rank's 10 files, since `O_EXCL` waited | A lease on the family. 0.7 to 0.8 s for the first dump, and 0.04 s after |
| A forcing file that is reopened at each step | A lookup and an open, in turn | The open goes beside the lookup. Not timed by itself |

MITgcm's coupled case with daily diagnostics, 7 ranks on 4 cloud nodes, ran beside a copy with no delay and a shared disk. Each of three pairs wrote 4,902 files, with equal
checksums of the data. A dump of 24 files took 0.09 to 0.30 s, against 0.01. The machine was three to eight times overloaded, so the days' lengths say little: their means were
17.0, 14.4 and 7.9 s, against 3.6, 14.3 and 7.5 s, and in the first pair the far run alone met a load of 250. A trace showed no wait for home between dumps. By arithmetic a dump and its two round trips
are 7% of an undisturbed day of 3.3 s.

## A test that failed on a busy machine

200 files that are made, renamed, reread and half removed took 40 round trips of 150 ms, against a limit of 40. The guess was a starved processor. A trace of home's calls showed
36 real waits on any machine:

| Waits | Cause | Change |
|---|---|---|
| 8 | A rename without a lease put every answer in doubt, so the next lookup waited too. The lease came after two pauses and two round trips | Only what was asked before the rename is in doubt, and a census goes behind it. The lease is asked for at once |
| 9 | Such a rename left the new name unknown, so the file's kept contents were dropped unchecked | The name is expected to be that file's, and home checks it |
| 15 | Each removal without a lease put all in doubt, and the batches of checks began again at 2 and doubled | Removing a file whose settled times are as known is no news. Batches grow eightfold |

That leaves 12, and 16 to 22 on two cores shared with eight busy loops, where answers outlive their second. Five of the 12 are removals of `field.1.0` to `field.9.0`, which look like tiles and so are
each a family. A lease on all names with one last number would cover them, but needs intention locks against the tiles' own; it was not built.
Home also handed each call to a thread and back, twice with a lease in force. A thread now takes all that have arrived. That was not timed by itself.

## Inputs that are opened for each record

On a busy machine times say little, so each habit of `examples/coupled` ran alone with almost no compute and a round trip of 200 ms. A slow step then counts its round trips. The reference
cycle's day of 48 steps is 73 round trips long, and the habits added:

| Habit | Round trips a day | Why |
|---|---|---|
| Forcing, four times | 8.8 | A lookup with the open, and then the block |
| The coupler | 4.0 | Four blocking sends, each confirmed |
| Tile files | 3.3 | The directory, its free names, and the fence |
| The shared record | 0.3 to 1.5 | |

So the mount now keeps such an input open itself, with a shared lease, and fetches the next record at each `close`. From the fourth open on, forcing costs no wait. The lease alone
would leave the block's round trip, and the fetch alone cannot work, since home offers a version only while somebody has it open. The first build crashed the mount: the kernel forgets a replaced file
while the mount's own handle is still waiting for its lease.

## What NFS showed

| Seen in `tests/site/boot` | Cause | Change |
|---|---|---|
| MPI-IO went silent | Not a hang. A collective write with a hole after every third word was 262,144 synchronous writes | The stripe's owner reads the holes and writes them back, when nobody else can be writing. It takes 5 s there, and from a cloud the same cases fell from 61 s to 7 |
| A cloud rank read old bytes after a collective write | While any descriptor on its host has a file open for writing, Linux's client takes a new change attribute for its own doing, and keeps its pages. A forced `stat` gave the new version, and the blocks under that version were old | Blocks, checks of kept contents and the undo journal's copies are read with `O_DIRECT` |
| On version 3, a cloud rank once read a new file wrongly | Probably this: the server gave a removed file's number to the next of that name, and home's shared descriptor was still the old file's. Five runs of that pattern did not repeat it, but holding the old file open on another node failed at once | A shared descriptor is checked with the server before another rank joins it |

## netCDF-4 across domains

A variable is 11 collective calls: four allreduces and a barrier of HDF5's own, four `MPI_File_set_view`s and two writes. Each crossed the link once, and the write with data four to seven times.

| Option for `set_view` | Verdict |
|---|---|
| No communication, with the shared pointer numbered by view | Allowed by the standard. But stock MPICH's synchronises, and a program that writes, sets a view and reads another's bytes would break |
| **A non-blocking barrier, awaited at the next use of the file** | It crosses together with the next collective call. Four variables took 1.81 s in place of 2.40 between home and a cloud, and 2.11 in place of 2.65 between two clouds (single runs, busy machine) |

HDF5's own five crossings are 0.15 s a variable, which no library below it can remove.

## One descriptor for many readers

Home opened a file once for each rank, so 2,000 ranks with four libraries needed more than 20,000 descriptors. Sharing one handle within a node would have divided that only by the ranks of a node.
Home still opens the file for each rank, which checks the permission and lets an NFS client look, and then keeps one descriptor for all. Locks and the errors of writes belong to a descriptor, so a
handle takes its own at its first lock or write. Files opened for both are shared too, since Fortran opens its inputs so.

## Wrong guesses

- **"A node may rename or remove a file that it made."** A queue of work is just that: one rank makes a task, and all race to rename it. Two won. Every call that can pick a winner now needs
  the family's lease.
- **"Only messages carry news."** A rank also polls for a flag file and then reads the data. Any answer that shows a fresh change now puts all older ones in doubt.
- **"A version that has a blob vouches for what was read of it."** Only for what was read as its blocks, which is when home makes a later store through a mapping visible.
- **"A file that held up messages last time should be leased as soon as it is reopened."** miniWeather's ranks all open its output again before each close, so the early lease only added a recall and a
  postponed call, 0.27 s to a dump of 1.4. It was taken out.
- **"After a clash a file should get no lease at all."** netCDF reads a file before it overwrites it, which earned the readers a shared lease. The first write recalled that, and kept the writer from
  its exclusive one for 10 s: a record took 1.0 to 1.5 s in place of 0.2. The pause is now for each kind.
- **Blocking a session for a recall.** Two ranks that look at each other's logs would deadlock, since each return is queued behind a blocked call. A call that a rank waits for is handed back to be made again.

## Left undone

A message between two nodes of one cloud waits for home after a `close`, although neither may ever talk to home.
