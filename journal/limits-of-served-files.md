# The limits of served files, one by one

A documented difference is still a wrong answer. So a model went through the "Limits" of the old manual's `files.md` and the old manual's `paths.md`, the lines on files' numbers in the old manual's `moving.md`, and what
[the keeper's page](calls-the-kernel-settles.md) had left. *Ran* means that the released code gave the other answer on a lab. Any other verdict rests on the code.

## Fixed, or now refused

| The limit | What became of it |
|---|---|
| Kernels before 5.19 correct no call | Ran. [Fixed](holding-a-caller.md) |
| A node without seccomp corrects none either, and only ranks that *moved* there were refused | Ran. A rank that has mounts no longer starts there |
| Before Linux 6.6, `MAP_SHARED` on a served file gives `ENODEV`, and a program may go on without the file | Ran, on 6.1. The rank is now stopped, and told why. That also ends programs that would have read the file instead. A second descriptor that uses the page cache would map, but that kernel does not keep it in step with the first one's reads and writes |
| `getcwd` gives a renamed or removed directory's old path | Ran. Fixed: the keeper has the mount look first. That costs a round trip or two after a message, but nothing at the top of a job's directory, where most models work |
| A `read` straight after an append starts where the kernel thinks that it ended | Ran: it gave the rank its own record back. Fixed: the mount reads from the true end, if `/proc` shows a `read` and not a `pread` |
| A new file loses its set-group-id bit | Ran. Fixed; `chmod` could always set it |
| `chmod` drops a set-user-id bit, and succeeds | Ran. It is now `EPERM`, and a new file with that bit fails the job |
| Closed files change their numbers on a disk with 64-bit inodes | Ran. [Fixed](bugs/closed-files-change-their-numbers-on-a-disk-with-64-bit-inodes.md) |
| A fresh file's times shift once | Ran. [Fixed](bugs/a-written-files-time-changes-with-no-write-in-a-cloud.md) |
| `/proc/self/cwd` shows a renamed directory's old path | Ran. [Fixed](bugs/proc-self-cwd-shows-a-renamed-directorys-old-path.md) |

## No silent difference

| The limit | Why |
|---|---|
| The console's descriptors; `/` cannot be served; the files go with `run` | A refusal or an ending, with its cause |
| Atomics on a mapping hold only within a node | The job is stopped |
| Mapped pages are dropped; locks are polled; a first look waits; links beyond the first 500,000 names | They cost time |
| A descriptor fails once its file is removed on NFS 3 | As on any of that server's clients |
| An outsider's change is seen up to a second late, in the view or to a leased file | That second is the promise. A rank at home may see the change a little earlier than one in a cloud, as between NFS clients |

## Left

These can still differ with no word from Causeway. Likeliest first.

| The limit | What a program would have to do | Why it is left |
|---|---|---|
| Before Linux 6.6, a private mapping may show a `write` from its own node up to half a second late | Write a file and load from a private mapping of it, with no message or lock between. POSIX promises nothing there | Not tried. That kernel drops no pages for a write that goes past them |
| A new file that is still empty and open shows its maker times that shift once | Compare the times of a file to which it has written nothing | Only a round trip can tell them, and Fortran and HDF5 call `stat` in every `open` |
| A static command, a `syscall` instruction and the C library's own calls see the node's numbers | Keep a file's numbers across a move | The keeper would have to hold the rank's rules, and tell the library's calls from the others |
| A closed file changes its numbers on a Btrfs subvolume, behind a link to another file system, on a disk that was mounted later, and on a disk with 64-bit numbers that shares a mount with another. So do the view's directories, code and local files | The same, for a closed file. Fortran and HDF5 keep only open ones' | A rank learns a device's rule from one file that it finds on both nodes, and knows none there |
| Owners in root's job; the primary group's number; another group of a temporary file; links' owners outside the job's directories | Act on those numbers | A user namespace without privilege has one user and one group |
| A `flock` goes half a round trip late, if it is a directory's or a mapping ends last | Try it with `LOCK_NB` straight after a message | The kernel tells the mount only after the call has returned. No two holders are let in |
| A shared `fcntl` lock on a directory is seen only on its node | Ask with `F_GETLK` | Not tried. Nothing can conflict with it |
| `ESTALE` for a directory that has left the served ones, or an `O_PATH` descriptor of a file that another node has renamed; `SIGBUS` past the end of a nameless file after `mremap` | Ignore the error | The program is told, but not the cause |
| A directory that a rollback makes anew has another inode number | Keep it across the rollback | [Parking it](bugs/rollback-leaves-directory-times-inode-numbers-and-link-owners.md) would lose files in runs with no fault |
| An open system file keeps its old contents | Have it overwritten in place at home. Package managers rename | Not tried |
