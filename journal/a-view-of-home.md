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
| **Its time of modification** | No program cares, nodes cannot set it, and `tar` and `rsync` keep it. `cp -r` drops it, which is the user leaving a link |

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
