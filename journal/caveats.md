# The manual's caveats

Version 0.4's manual had 55 caveats, as a model listed them. A documented difference is still a wrong answer, so each has a verdict here, by another model.
*Ran* means that it was tried on a lab for this page. Any other verdict rests on the code, the manual and the scripts of fixed bugs.

A caveat *breaks no promise* if it only costs time, ends the job with its cause, is what the MPI standard or a promise itself allows, or is what the user asked for by name.

## Messages, cuts and elastic jobs

| # | The caveat | Verdict |
|---|---|---|
| 1 | A host with valid credentials may lie | Breaks no promise: those are about faults, and the old manual's `security.md` says what each credential allows |
| 2 | Buffered sends complete across a cut | [Fixed](bugs/bsend-succeeds-across-a-known-cut.md) for `MPI_Bsend`. `--sends buffered` asks for it, and the message is still delivered or returned |
| 3 | Cuts are waited for without limit | Breaks no promise: a call may block for as long as the fault lasts |
| 4 | Stopped ranks wait for a registrar to lead | The same |
| 5 | Bits may differ from stock MPICH's | Breaks no promise: the standard fixes no order, and a resize does not change ours |
| 6 | A leaver's open receive has its message returned | Breaks no promise: it is returned and not lost |
| 7 | `check` misses hangs, a killed rank's last 100 ms, windows and files | Breaks no promise: it says what it checked |
| 8 | An elastic job exits with 0 after ranks were lost | Breaks no promise: that is what such a job asks for, and the survivors are told |
| 9 | The world can change in mid-step | [Fixed](bugs/leaver-exits-in-mid-step-during-a-long-inner-loop.md) for leaves. `CAUSEWAY_ONE_BARRIER=1` is the user's word. Joins have [a bug of their own](bugs/joiner-of-a-table-driven-program-is-admitted-in-mid-step.md) |
| 10 | A source may read `MPI_UNDEFINED`, and some attributes and names go in a resize | Breaks no promise: a rank that has left has no number, and the rest described the old world |
| 11 | After `causeway_returned`, returns skip error handlers | Breaks no promise: the program has asked to collect them |
| 12 | A wrapper that clears the environment splits the job | [Fixed](bugs/wrapper-that-clears-the-environment-splits-the-job.md) |
| 13 | `MPI_Comm_split_type` calls each rank alone, the processor's name changes, `MPI_Comm_dup` does not synchronise | Breaks no promise: the standard allows each |
| 14 | Reductions ignore the rounding mode, and collective writes rewrite holes | Fixed: [rounding](bugs/reduction-ignores-the-programs-rounding-mode.md), [holes](bugs/collective-write-from-a-cloud-overwrites-another-writers-bytes-in-its-holes.md) |

## Moves

| # | The caveat | Verdict |
|---|---|---|
| 15 | A baseline with both makers changes last bits, and code beyond a baseline dies | Breaks no promise: the user states the baseline, and a SIGILL ends the job with its cause. Without one the move is refused. One machine cannot try it |
| 16 | `CAUSEWAY_NEW_IDS=allow` changes ids and the clock | Breaks no promise: the default is a refusal |
| 17 | Other users' files look like `nobody`'s | Ran. At home a colleague's file kept its owner. In a cloud it is [fixed](bugs/a-colleagues-file-has-another-owner-in-a-cloud.md) |
| 18 | Host name and pid may collide | Fixed for [jobs that start together](bugs/ranks-of-jobs-that-start-together-get-the-same-pid.md), within the limits in the old manual's `moving.md`. `CAUSEWAY_REAL_NODES=1` asks for it. An outside process that gets a moved rank's pid was not tried |
| 19 | The wall clock is the target's, and some counts of processor time restart | The wall clock may step at home too, and `doctor` reports a skew. The soft limit is [fixed](bugs/move-starts-a-ranks-processor-time-limit-afresh.md). Ran: `/proc` is a [known issue](bugs/processor-time-in-proc-goes-back-in-a-move.md) |
| 20 | Protection keys, NUMA policies and a rank's own binding are dropped | Ran for the binding. It and the policies name one machine's parts and change only speed, and a batch system may change them too. A rank with a protection key is now [refused](limits-of-a-move.md) |
| 21 | Relative sleeps restart, timers pause, settings follow as far as the target allows | Sleeps are [fixed](bugs/sleep-never-ends-under-periodic-snapshots.md). Ran: timers for a time of day were late, and are [fixed](bugs/a-wall-clock-timer-misses-its-time-after-a-rollback.md). One for a span, as `alarm` sets, pauses with the monotonic clock and is never early. Priorities change only speed |
| 22 | A thread's stacks need room for the stop signal | Ran with alternate stacks of 2, 4 and 8 KiB: no byte was overwritten, since the library's stack serves for one that is too small. A waiting thread with no room refuses the move |
| 23 | A temporary file that stayed may look absent | Fixed for [links](bugs/link-to-a-temporary-file-that-stayed-looks-absent.md), [later files](bugs/temporary-file-made-after-a-move-looks-absent.md) and [nodes that cannot watch](bugs/temporary-file-that-stayed-looks-absent-on-a-node-without-seccomp.md). Ran: known issues for [a later file behind a link](bugs/a-link-to-a-temporary-file-made-after-a-move-looks-absent.md). Fixed for [a shared scratch disk](bugs/a-write-is-unseen-on-the-shared-scratch-disk-that-its-rank-has-left.md) |
| 24 | A static command's temporary files count only as staged | Has [a bug of its own](bugs/file-that-a-static-command-wrote-stays-behind.md) |
| 25 | Another process can take an HDF5 file's lock in a move | [Fixed](bugs/reader-gets-a-locked-hdf5-file-half-written-in-a-move.md) for waiters that a host can see. Ran: a lab's hosts share a kernel, so even a waiter on a third node refuses the move. On separate machines it is [fixed for NFS](bugs/a-reader-on-a-third-machine-gets-a-locked-hdf5-file-in-a-move.md) |
| 26 | OpenMP's bindings are removed | Breaks no promise: a team keeps its size, so only speed changes |

## Files and paths

| # | The caveat | Verdict |
|---|---|---|
| 27 | Unannounced changes may be a second stale | Breaks no promise: that second is the promise |
| 28 | `write` can succeed for data that never reaches home | Breaks no promise: nothing that follows is seen, the job fails, and `fsync` tells |
| 29 | Atomics on mappings hold only in a node, and growth needs an `fstat` | Ran. A rank that has such a mapping for writing cannot move. Fixed: [atomics on a later one](bugs/atomic-counter-in-a-mapped-file-loses-counts-after-a-move.md), and [growth](bugs/mapped-file-that-another-node-has-grown-kills-the-rank.md), also [after `mremap`](bugs/remapped-file-that-another-node-has-grown-kills-the-rank.md) |
| 30 | Deadlocks of record locks are not found, and a `flock` may outlast its mapping | [Fixed](bugs/record-lock-deadlock-is-not-detected-in-a-cloud.md) among remote ranks. Ran: with a home rank it hung, which is [fixed too](bugs/record-lock-deadlock-between-home-and-a-cloud-hangs.md). A directory's lock, which goes as late as a mapping's, was free in all of 80 tries after a barrier. A late release lets no two holders in |
| 31 | Inode numbers change for commands, raw calls and other disks | Fixed for [commands](bugs/a-moved-ranks-commands-and-raw-calls-see-other-inode-numbers.md) and [disks](bugs/closed-file-on-a-second-disk-changes-its-numbers-in-a-move.md). Ran: the rest is a [known issue](bugs/a-static-command-sees-other-inode-numbers-after-a-move.md) |
| 32 | A fresh file's times are by the node's clock | Ran. [Fixed](bugs/a-written-files-time-changes-with-no-write-in-a-cloud.md) |
| 33 | On NFS a renamed directory looks removed, and a new file empty | Fixed. On NFS 3 a descriptor fails once its file is removed, as on any client |
| 34 | A read-only directory is taken for home's by its inode number | [Fixed](bugs/home-node-uses-its-own-read-only-directory-of-the-same-inode.md) |
| 35 | Large files are compared by samples | [Fixed](bugs/cloud-reads-its-own-older-copy-of-a-large-unserved-file.md) |
| 36 | `/etc`, `/run`, the kernel's directories and absent paths are the node's own | Fixed for [`/etc`](bugs/cloud-rank-silently-reads-its-nodes-own-etc.md) and [absent paths](bugs/cloud-rank-finds-its-nodes-own-file-where-home-has-none.md). What describes a machine differs among home's nodes too. Ran: data in `/run` is [fixed](bugs/a-file-in-run-looks-absent-in-a-cloud.md) |
| 37 | System files stay as first seen, and code is held for 10 minutes | [Fixed](bugs/moved-rank-reloads-its-old-plug-in-long-after-it-was-rebuilt.md) for code. Ran: system files are [fixed](bugs/a-changed-system-file-stays-old-in-a-cloud.md) |
| 38 | Home's nodes, and any under `--scratch /`, use their own files | Breaks no promise: the first is so under any MPI, and the second is asked for |

## Rollback

| # | The caveat | Verdict |
|---|---|---|
| 39 | Commands run again, their other effects stay, and the wall clock goes on | [Connections](bugs/rollback-submits-the-next-job-twice.md) rule a rollback out, and a command's files are undone. The clock is as after a pause. Ran: datagrams are a [known issue](bugs/a-rollback-repeats-a-datagram-with-no-word.md) |
| 40 | Another process's write can be undone unnoticed | Fixed for [one writer](bugs/rollback-silently-undoes-an-edit-made-just-after-the-jobs-write.md), and kept with a warning [on a network's disk](bugs/rollback-on-a-network-disk-silently-undoes-the-users-later-edit.md). Ran: [fixed](bugs/an-edit-between-two-ranks-writes-is-undone-with-no-word.md) for several writers on a local disk. On a network's it is still undone, but [never destroyed](undone-bytes.md) |
| 41 | Directories' times and numbers, and links' owners, are not undone | Owners, and the times of links, are fixed. The rest has [a bug of its own](bugs/rollback-leaves-directory-times-inode-numbers-and-link-owners.md) |
| 42 | A paused home node keeps locks and unsent writes | Ran: locks are [fixed](bugs/a-paused-home-nodes-lock-blocks-the-replay.md). Unsent writes are [fixed](undone-bytes.md#a-paused-nodes-late-writes): they reach a file that has lost its names. That was not tried on NFS |
| 43 | The journal shows in listings | Other processes are promised nothing of it. Ran: for a detached job's ranks it is a [known issue](bugs/nftw-finds-a-detached-jobs-hidden-directory.md) |
| 44 | Standard output keeps a replayed line's first version | [Fixed](bugs/results-with-a-time-in-them-are-still-lost-from-the-output.md) for a file. A pipe's lines are [held](holding-output.md), and elsewhere a marker comes first |
| 45 | Watched ranks lose set-user-id and `io_uring` | The first [stops the rank with the cause](bugs/snapshot-takes-set-user-id-from-a-ranks-commands.md). Ran: the second is a [known issue](bugs/a-snapshot-takes-asynchronous-io-from-a-home-rank.md) |
| 46 | Children of simultaneous spawns swap numbers in a replay | Their [output](bugs/children-swap-numbers-in-a-replay-and-their-output-is-mixed-up.md) is fixed. The numbers are a race in an undisturbed run too |
| 47 | Images are not synced, home's copy may be old, a rollback waits for a cut | Syncing is [fixed](bugs/safe-snapshot-does-not-outlive-a-power-cut.md). The rest costs time |
| 48 | A detached job takes a slow pipe for empty | [Fixed](bugs/detached-job-takes-a-slow-pipe-for-empty-input.md) |
| 49 | A paused console may go on undoing files | [Fixed](bugs/paused-console-undoes-files-after-the-job-has-succeeded.md) for contents. A late rename or removal is [fixed too](undone-bytes.md#a-paused-consoles-late-renames). That page lists the late calls that are **left** |

## Operations

| # | The caveat | Verdict |
|---|---|---|
| 50 | Under Slurm a signal may come twice, or be dropped | Ran: twice is a [known issue](bugs/a-slurm-signal-that-is-late-on-a-node-comes-twice.md). A drop takes a signal to a keeper and not to its rank, which Slurm does not send |
| 51 | One `grow` may stop another's node, and an ended job's nodes run on | The first is [fixed](bugs/one-grow-stops-the-node-that-another-has-started.md). No promise stops nodes at a job's end |
| 52 | Deleting a domain does not shut it out, and an old file undoes a revocation | The second is [fixed](bugs/restarted-relay-admits-revoked-credentials.md). Only `revoke` promises to shut out |
| 53 | Only small files in PEM form are known as keys | Fixed for [tar](bugs/keys-in-a-larger-archive-are-served.md). Ran: [fixed](bugs/keys-in-a-gzip-archive-are-served.md) for gzip, and [for xz, bzip2, zstd and zip](bugs/keys-in-an-xz-archive-are-served.md) |
| 54 | Links slow down on starved hosts, and forecasts are too high | Breaks no promise: it costs time |
| 55 | Old epochs, deaths and jobs are forgotten | Breaks no promise: state must be bounded. An old job's [output](bugs/a-detached-jobs-output-cannot-be-read-after-256-later-jobs.md) can still be read |

## A resize whose snapshot failed

The manual once said that a resize is done only when a safe snapshot needs none of the released nodes. It is also done if its snapshot has failed.
That loses no confirmed data and gives no wrong answer: `run` warns, `status` says what is safe, and a loss goes back to an older snapshot or ends the job with its cause.
Refusing would keep a cloud from being released, or a drained node from being emptied, for as long as any rank holds a socket.
See [the bug](bugs/a-move-is-done-with-no-snapshot-while-a-spawned-helper-lingers.md) that made it say so.

## An HDF5 lock on other shared file systems

An exclusive `flock` is free for an instant in a move, and no agent sees a waiter on a third machine. On NFS [one byte is held throughout](bugs/a-reader-on-a-third-machine-gets-a-locked-hdf5-file-in-a-move.md).

**A refusal was built, and taken out.** It refused to move a rank with such a lock on any file system that is neither local nor NFS. On bindfs it stopped the move of a program that only had a netCDF-4 file open for output,
with no reader anywhere. That moved without the refusal, and with `HDF5_USE_FILE_LOCKING=FALSE`; each ran once. Open output is a model's ordinary day, and the only way round the refusal is to have no lock at all, which lets in every reader.

**Lustre probably needs nothing.** The byte is handed over on every file system. In Lustre's client, as it was in Linux's staging tree, `ll_file_flock` sends an `flock` to the server as a record lock on all bytes, whose owner is the open file,
as an `F_OFD_SETLK`'s is. That is all that the fix for NFS rests on. It was read and not run, since no Lustre was at hand. Where the two kinds of lock are independent, the byte keeps nobody out,
and Linux has no call that passes a lock to another machine. So it stays a known issue. A reader that changes the file still ends the rank with an error.

## An outside writer on another client

See [its page](bugs/an-outside-writer-on-another-client-loses-lines-in-a-rollback.md), which has two attempts.

## Wrong guesses

- That a small alternate stack would be overrun, and that a move would part two ranks with a mapped counter. Both were guarded already.
- That `tar` would report a fresh file as changed while it read it.
