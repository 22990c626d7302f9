# Served files, held against POSIX

Damaged files, mappings and `fstat` have since been dealt with otherwise: see [the order of writes](order-of-writes.md).

## The problem

The mount passed its tests, which wrote, read and renamed one call after another. Reading it against the kernel's
FUSE code paths, fuser's documentation and the habits of HDF5 and gfortran gave a list of suspects. Each became a case in
`tests/files/programs/posix.c`, with one rank remote and one at home. All ten of those tests failed on `97e528d`.

| What a program does | What happened | Now |
|---|---|---|
| Maps a file, closes it, stores, unmaps | No `close` followed the pages, so they were still on their way when another rank read | Such a write is answered only from home |
| Writes with `O_DSYNC` | For direct I/O the kernel only passes the flag on, and it was ignored | The write waits for home's disk |
| Checks `write` but not `close`, then renames its checkpoint | On a full disk, a cut file replaced the good one | Home refuses to rename a file that lacks a write |
| Closes a locked file, then tells the next rank to open it | The next rank found it locked | See below |
| Opens a file that another rank removes or replaces | `O_CREAT` failed, and one inode could stand for two files | See below |
| Opens a directory, and lists it later or again | It got the entries as of the open | Listed on reading, a page at a time |
| Is moved half-way through a listing | Home's position was taken for an index, so entries went missing | Positions are home's own |
| Sets its own `umask` | That of `run` was applied too | Home applies the rank's alone |
| Polls a file that it holds open | It never saw a change | A snapshot is renewed after a second |
| Takes `fcntl` locks | `ENOLCK` | An open-file lock at home for each owner |

Three more were found by reading alone.

- **Home's disk is often NFS.** It shows writes to other hosts, and reports a full quota, at `close`. Home closed its
  descriptor after the rank's `close` had returned, and dropped the error. A rank's `close` now closes a duplicate at
  home. The test uses a small FUSE file system that fails in that way.
- **Inode numbers were 2, 3, 4 on every node.** gfortran and HDF5 keep an open file's device and inode, to notice when it is
  opened again. After a move between like nodes, another file could have had that very pair. The numbers now come from home's.
- **A long write sets the file's times first.** A reader that opened the file meanwhile could put old bytes into the relays'
  caches under the final version's name. Home now waits for the inode's lock before it offers a version.

## An open that loses a race

The kernel looks a name up and then opens the inode, a round trip apart. Three ways to deal with a replacement between
the two were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| Keep each looked-up file open at home | On NFS a removed file then lingers as `.nfsXXXX`, and `rmdir` fails |
| Let the inode become the new file | Its number would change under the program |
| **Answer `ESTALE`** | The kernel starts again, but only once. A file that is replaced at every step would often lose twice, so the file that home did open is kept for that thread's second try |

## The last close

FUSE reports every `close`, and waits for the answer, but does not say which is the last. It reports the last one separately,
and does not wait. So a `flock` outlived `close` by half a round trip, and an MPI message to a rank at home overtook it. HDF5 takes
its lock without waiting and drops it only by closing, so netCDF-4 files that ranks write in turn would fail to open.

Dropping the lock at any `close` would break `dup` and `fork`. The mount looks in `/proc` instead, and drops it early only if no
process below the opener's keeper has a descriptor or mapping left. The first version gave up if the opener had any child, so a rank with an idle helper
process still lost the race, and it missed an orphan that did hold the file. That look runs beside the mount with a time limit, since parts
of `/proc` wait for a process in `exec`, which may be the one that waits for this answer.

## Locks hid the cache

Taking a lock or syncing dropped the node's view of a file for good, so each later read was a round trip and crossed once a rank.
HDF5 locks every file that it opens. A lock or a sync now brings the file's present version back in the same round trip, and
so does a run of more than 64 KiB of direct reads, which covers a scratch file that is written and then read.

## One store of programs

A start fetched missing programs through the domain's cache into one store. A move fetched them from the rank's node into
another, once for each target: a 16 MiB library and three targets put 56 MB on the link. Both now use one store, and a target
fills it through the cache before the mover looks. A library that the program opened by itself, later, still comes from the rank's node.

## Output outside the job's directories

A link from the job's directory to one that is not served is followed on the node. Output that went there stayed there, and was lost at
release. The first answer was a warning, which loses the data all the same. The link is also only one way in: a path in a namelist does it too.

| Option | Verdict |
|---|---|
| Serve the link's target | A node can make links, so it could then reach any of the user's files |
| Refuse to follow the link | Breaks links to software that the node has too, and misses plain paths |
| Keep the writes in an overlay, and refuse to release the node | The job goes on with files that other ranks cannot see, and a spot node does not wait |
| **Make the node's own disk read-only in the job's mount namespace** | One `mount_setattr` call. The write fails where it is made, with its path. Temporary places stay writable |

`/var/tmp` is not among those places, since it is meant to outlast a restart. Home's nodes are left alone: they stay, and often share
file systems that a job has no reason to name. The cost is that a program which keeps scratch files elsewhere now needs `--scratch`.

## Left as it is

An `fstat` within 10 ms of `open` gives the size that the open saw. That is within close-to-open consistency, since the change came
after the open, and asking again would add a round trip to every `fopen` and Fortran `open`. At first the answer was kept for the
file, so one rank's `open` could answer another's `fstat`, even if that one had just heard of a change. This was found by reading, and it is now kept for the thread.
