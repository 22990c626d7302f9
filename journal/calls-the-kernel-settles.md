# Calls that the node's kernel settles without the mount

FUSE shows the mount less than a program asks for. The kernel keeps a descriptor's position, returns from a `rename` whose two names lead to one inode, refuses one between
two mounts, splices from its own pages, splits a `writev`, hides `RWF_APPEND`, and refuses access lists in a user namespace. Each gave another answer than at home, with status 0.

## Who corrects them

| Option | |
|---|---|
| Stand-ins in the library | Miss static commands, raw calls, and the C library's own calls, such as the `lseek` in `ftell` |
| The mount alone | No request precedes a direct write or a splice. For the racing rename it could answer `ESTALE` when one thread finds an inode under two names in a row. But the kernel swallows that in a revalidation, and the mount cannot see where one system call ends |
| `FUSE_POSIX_ACL` | Turns on the kernel's own permission checks, against the made-up owner that the mount shows, and other users' numbers are invalid in the namespace |
| One mount for all of a job's directories | Bind mounts of it still give `EXDEV`. The directories would have to live inside the view, which home's nodes lack |
| Stop the job at a rename between directories | `mv` copies when it gets `EXDEV`, and is right today |
| **The keeper, through the filter that it has anyway** | Taken. It sees every caller, and can make the call itself |

So every rank with a mount is watched from its start, and its filter also shows `lseek`, the splices, `pwritev2`, a `writev` of over eight pieces, and the calls on extended attributes.
That costs each about 12 µs, beside the 70 or more of a request to the mount. Ranks with no mount show none of them.

## Details that took thought

- **Every `lseek` is shown**, not only `SEEK_CUR`. A program may seek to just the position that the kernel believed, which must then not be corrected.
- **Python seeks after every flush.** With an exclusive lease the mount knows the end itself, so a wait for home asks for that lease. The keeper's `close` of its copy of the descriptor is ignored, or each line of a log would hold up the next message.
- **`RENAME_NOREPLACE` first** would tell the winner of a race, but not when the target exists, and it loses the deferred rename. Asking the mount afterwards whether it was called is exact. If it was not, the second try finds the source gone, or finds two real links and does nothing again.

## What remains

- Before Linux 5.19 the keeper at first made no call. It now [traces the caller](holding-a-caller.md). [Other limits](limits-of-served-files.md) have their own page.
- A rename from a node's own temporary directory into the job's gives `EXDEV`, as it does at home on all but one-disk machines.

## Groups

The kernel refuses to change a file whose group its namespace lacks, so the mount must go on showing the rank's own.

| Option | |
|---|---|
| Send every `stat` on a mount to the keeper | Three requests for one, and a cut would hold the keeper, and so all of the rank's calls |
| Carry the group in spare bits of `st_blocks` | One request, but a process that nobody corrects reads nonsense |
| **Double `st_blksize` for a file of another group; the library then asks the keeper, which reads an attribute** | Taken. Harmless where it is not corrected, and other files cost what they did |

`chown` goes through the keeper even for the rank's own group. If the mount took it, then before Linux 5.19, where `stat` is not corrected, `sed -i` would take a file out of a set-group-id directory's group.

## A lock on a directory

The keeper asks for it on a thread of its own. The caller cannot be interrupted while the keeper has its call, so `flock -w` and a snapshot's stop would never return.
But the first signal moves it from an interruptible sleep to a killable one, which `/proc` shows as state `D`. The keeper then gives up its place and answers `ERESTARTSYS`, and the kernel does the rest.
The pending sets in `/proc` would not do: they do not say which thread a process's signal has woken, and with none the program would see error 512.
A stand-in in the library would miss static commands.
