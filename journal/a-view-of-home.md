# A view of home

## The problem

A cloud rank had the job's directories and, for all else, its node's disk. MITgcm lays its run directory out as links, and died 68 steps after a move, when it next
read its forcing. Worse were the quiet cases: a restart file that "did not exist", a profiler that was not loaded, and a plug-in or an input of which the cloud had an older copy. All nine tests in
`tests/files/outside.rs` fail on `24a86b7`, and one of them printed another cluster's authority key.

## Who sees the miss (reasoned)

"Never merely absent" needs a hook on every failed lookup, of any path, by any process.

| Option | Verdict |
|---|---|
| Stand in for the C library's calls | The loader's own opens, which are most of the subject, pass it by. So do static programs |
| Seccomp notification | It sees everything, but cannot supply a program to `execve`, and taxes every call on the node's own files too |
| Mount each link's target, and home's top directories where the node lacks them | Misses a file that is absent from a directory that both have, which is the usual case under `/usr` and `/opt` |
| Overlayfs, home's over the node's | A user namespace may not take a directory with mounts below it as a layer, and `/` always has some |
| **One FUSE file system as `/`**, with the node's `/tmp`, `/dev` and so on and the job's directories mounted on top | Every lookup comes to us, and the kernel caches code's pages as for a disk |

Since the loader is then home's too, the old exception for the C library went. A moved rank had always carried home's `libc`, and then opened the node's `libnss` and `gconv` modules against it.

## What counts as code

ELF headers and `#!` can be recognised. Python's modules, locales and time zones cannot, yet a program from home with the node's copy of them is a new combination that nobody has run.
So the distribution's directories count as code whole, being public anyway, and `/usr/local` and `/opt` do not. Taking every world-readable file would have been simpler, and gives a cloud most of a university's disk.

"Any user could read" takes in the directories above. The lenient reading, the file's own mode, would serve `~/bin/backup.sh` out of a home directory of mode 700. The price is a `--files` for a private plug-in, which the error names.

## A link that a cloud made

It must open nothing in a later job either, so the mark has to be on home's disk.

| Option | Verdict |
|---|---|
| Refuse links that lead out | `ln -s` then fails where it worked at home. A link that stays inside can also change where a user's link with `..` leads |
| An extended attribute | Linux allows no user attribute on a link |
| A list in the user's home directory | Lost when the directory is copied, or run by a colleague |
| Change the link's text | `readlink` then differs from an undisturbed run |
| **Its time of modification** | The first choice, [since refined](links-and-keys.md). The guess was that no program cares. Nodes cannot set it, and `tar` and `rsync` keep it. `cp -r` drops it, which is the user leaving a link |

Renaming a directory re-aims the relative links in it, so those are marked too, after their present targets have been pinned.

Pinning when a node reads a link needs no search, but a moved rank reopens its inputs by their real paths. So `run` also searches, once when the first node mounts and again before it refuses a path.

## Fortran opens inputs for writing

The first design refused `O_RDWR` on a link's target, and gfortran does fall back to reading. But a rank that has the file open already cannot. So the open succeeds, home opens it for reading, and only a write fails.
A move is refused if such a file has changed since the job began, since it is then a log and not an input.

## Keys by content

Names cannot be complete: a cloud may rename the directory above one, and users copy credentials. Ours are all Ed25519 in PEM, whose first characters are fixed. Searching small files for them costs one read at each open.
The test is on the open descriptor, after the path has been resolved, so a second node cannot swap names in between.

## The mount waited for itself

One test in about a hundred job starts hung for good, with a process that `SIGKILL` could not end. The mount's thread had connected to its agent through `/proc/self/fd` in the instant after the view became `/`
and before `/proc` was mounted on it, and so waited for its own answer. Now only the first thread enters the ranks' mount namespace, and it gives up the FUSE devices first. No server thread can reach a path that it serves.

## Round trips

The first view asked home at every miss. With Cargo's long `LD_LIBRARY_PATH` a job of `sh -c true` took about 10 s on a link of 10 ms. Times below are single runs at 60 ms, on a busy machine.

| Change | Case | Before | After |
|---|---|---|---|
| A directory comes with 3-byte hashes of its names; a node asks once for all that the job starts with | `run true` | 0.98 s | 0.44 s (0.46 with no view) |
| A system directory comes with its small files | `cat /dev/null`, in a rank | 1.7 s | 0.10 s |
| That, its listing and `__pycache__`; a library comes with those that it needs | `python3 -c 'import json, ssl'` | 9 s | 2.3 s |

I took `cat`'s 1.7 s for the search of `PATH`, and it vanished under `strace`, which had warmed the cache. It was `setlocale`, which opens a dozen files.

An absent name may be believed for a second, unless the node has since heard from another, which may have made the file. Libraries and commands are exempt from that, or a busy node would never have a current answer.
Trusting a node's own system file by size and time would save Python's remaining trips. It was left, since it is a guess about content.

## Mapped libraries

A move of a rank with 100 libraries in the job's directory stalled for 26 s: the restorer opened each through the mount. They are now code like any other, fetched by hash into the node's store while the rank still runs, and the stall is 0.4 s.
Their pages then never wait for home, also in a cut. The program itself stays on the mount, for `/proc/self/exe`, and is read into its cache beforehand.

A rank that starts in a cloud must open them by their names. Reading them all at once first took that from 22 s to 7 s. The mount trusts a file for one second, which the loader outlasts.
It then renews its trust in batches, and three faults in those made up the rest. Times are from a busy machine, where `run true` took 0.7 s.

| Fault | Change | 100 small libraries | A third of them of 1.5 MB |
|---|---|---|---|
| A batch doubled from 2 | It grows eightfold | 1.7 to 2.7 s | 7 to 8 s |
| It took files in the order in which they had arrived, which is not the loader's, so it saved nothing and never grew | It wraps round, and also grows when a lookup misses while the last batch is still good | 1.3 to 2.4 s | 4 to 6 s |
| A file over 1 MiB is not kept whole, so it was in no batch | The batch opens it, and keeps the handle for a second | 1.4 to 1.8 s | 1.8 to 2.3 s |

## MITgcm

`verification/cpl_aim+ocn` with a coupler, three ocean and three atmosphere ranks, laid out by its own `run_cpl_test`, for 1,200 ocean steps and with no flag. The clouds saw none of home's disk, at 60 ms and 0.1% loss.
`grow` took it to east at step 120, and a relay there was killed at 312. It was split over both clouds at 432, gathered in west, and brought home by `shrink` at 816, after which the clouds' nodes were killed.
It was in a cloud at steps 360 and 720, near which it reads new forcing through its links. The stalls were 0.6 to 1.2 s.

Of 2,201 files, 2,194 equal stock MPICH's. The seven logs differ in timings, the processor's name and the values of communicator handles.

## Home's nodes that are not on home's disk

The same case died at its start on 141 separate machines, with `grid_cs32.face001.bin: No such file or directory`. No disk was shared there, so home's nodes mounted the job's directory but had no view,
and its links led nowhere. The lab's home nodes always share the login machine's disk, which had hidden that. A view for every home node that mounts anything would have been simpler, but would stop a job in the
login machine's `/tmp` from writing to a shared scratch disk. So such a node asks for the links' targets, and gets a view only if it lacks one.
