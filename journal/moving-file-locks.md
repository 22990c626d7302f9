# Moving a rank that holds a file lock

## The problem

HDF5 takes `flock` on every file that it opens: shared to read, exclusive to write. netCDF-4 is HDF5, and a climate model keeps
its history file open for the whole run. Every such rank was refused, unless the user set `HDF5_USE_FILE_LOCKING=FALSE`.

The reason given was that a process waiting for the lock would get it between the two copies. That is true of exclusive locks
only. Worse, the refusal had a hole: the kernel records no lock for a FUSE file, so a rank that had locked a served file moved
and lost its lock in silence. The mount now lists a descriptor's locks through an `ioctl`.

## Options

All but the last were reasoned and not built.

| Option | Verdict |
|---|---|
| Leave the old descriptor open in a holder on the source | Exact, until the rank closes its file. HDF5 closes and reopens at once, so the holder must let go before `close` returns, and we do not see `close`. It would also keep a released node in use |
| Step down to a shared lock, overlap, and step up again | Keeps writers out, but lets readers see a half-written file for the whole stall. A failed step up loses an `flock` altogether |
| Take any lock again after the verdict | A program that uses the lock as a mutex has waiters, and one of them would often win |
| **Overlap shared locks. Queue for exclusive ones, on HDF5 files only** (chosen) | The gap is one wake-up in the kernel that holds the lock |

HDF5 never waits for a lock. It tries once and reports an error, so its lock guards against a mistake and orders nothing. That
is why the file's signature decides. Record locks stay refused: SQLite and MPI-IO libraries hold them briefly and do contend.

An outsider that tries the lock in the gap can still get it. The new copy compares the file's size and time of change before and
after, and ends with an error if they differ. A reader in the gap goes unseen.

## Wrong at first

The copy that lives and the copy that dies are told at the same moment, by different agents. So the living one could close its
input, reopen it for writing, and find the other's shared lock in the way. For a commit that was foreseen. For an abort it was not,
and a test failed on its second run with `EWOULDBLOCK` after a refused move.

A shared lock does not say who holds it. So each copy also takes a record lock on a byte of its own, far past the end of the file, and
the survivor waits until the other's byte is free. The wait ends after 5 s, or a cut during an abort would stall a job that is
entirely at home.

The test runs the real netCDF library, and takes a rank through every pair of direct and served files.
