# Naming files by identity

## The problem

A mount named each file to home by the path where it had last seen it, let the kernel keep directories' names for 3 s, and answered opens before home had found the file.
It counted on `ESTALE` to make the kernel start again. But the kernel swallows that in a revalidation, and never retries a call on a descriptor. Eleven bugs came of this. In the worst, a rank overwrote
the checkpoint that had just been renamed to safety.

## Directories (reasoned)

| Option | Verdict |
|---|---|
| Invalidate the kernel's entries at each message | A rank would wait for the mount at every message, and the kernel's lock on a directory may be held by a call that waits for home |
| A descriptor at home for each directory that a kernel remembers, as virtiofsd has | One `find` would use up the console's descriptors |
| `open_by_handle_at` | Needs privilege |
| **No time to live. Each path in a request has an anchor: its directory's number and generation** | Home tries the old path, then the name of a descriptor that it still holds, and then searches. The call runs relative to the descriptor, so a rename in between changes nothing |

The generation is a hash of `name_to_handle_at`, which needs no privilege. The time of birth moves in ticks, and some file systems lack it.

Each part of a path would now cost a round trip after a message. So a lookup of a directory takes along the names that were last used below it, up to 32.

`getcwd` asks no file system. When an answer shows that a directory has moved, the mount opens the new path, as it did before, and the kernel corrects its entry.

## Files

| Option | Verdict |
|---|---|
| Every open waits | Correct, but 200 small files that are read again cost 200 round trips, and a program pays one for each of its libraries. Two tests forbid that |
| Go ahead by path, and search if the file has gone | A removed file cannot be told from one that is being renamed, and may still be written to |
| **Home holds what was just looked up, for a second** | An open through that handle is as if it had come straight after the lookup, which is what a kernel does. It can go ahead, for reading or writing |

The first build let every such open go ahead, and passed all tests. Reading it again showed a loss. The kernel's lookup may itself be answered from memory, a second old. A rank that rewrites `out` again and again
would then truncate the file that a consumer has meanwhile renamed and read, which no order of calls at home allows. So an open that can write goes by the hold only if that thread's lookup waited for home, or the name's family is leased.
Any other waits, and home checks the whole path. So does each truncation by name, which could otherwise come a round trip after the rename.

Holds replaced three mechanisms: the open that was sent beside a lookup, the file that was kept for a thread's second try, and the frozen copy of a file that had gone.

A held file that is removed keeps its space, and on NFS a hidden name that blocks `rmdir`. So home holds none on NFS, none that is large beside the free space, and none once half its descriptors are used. An open then
waits, by a path whose identity home checks. If it loses the race the kernel tries once more, and that lookup is held whatever the price.

A hold had to be part of the lookup. As a call of its own it could have caught another file than the lookup did, in about one retry in a hundred of the test that replaces a file every 12 ms (by arithmetic).

When a number passes to a new file, the kernel is told so only if the old one is a directory or is open. Otherwise a rank between its lookup and its open would get `EIO` whenever a neighbour found the successor.

## What was checked

A model-based tester made 205,000 random calls from three domains, with directories swapped, through 140 moves and 55 cuts and lost relays. It found no mismatch. Both seeds of `tests/files/model.rs` fail without these changes.

`tests/site/boot` has still not passed whole. Its earlier runs used debug builds, on a host of 32 cores at a load of 40 to 180. No check failed, but none of them could end within its 30 minutes.

| Part | Result |
|---|---|
| The units, and the job that moves through their restarts | Passed three times. A move that once stayed pending did not do so again |
| MPI-IO with a hole after every third word | Each run is a synchronous write, and 5,000 took 58 s. The 280,000 of one case would take an hour, four times over. Only writing the holes back would avoid that, and it [loses others' data](bugs/collective-write-from-a-cloud-overwrites-another-writers-bytes-in-its-holes.md). The runs below had at most 400 holes for each length of run. That is less strict, so it was not kept, and the case as it stands cannot end in time |
| NFS 3 | All passed in 11 minutes, in a copy without the two shortest lengths of run |
| NFS 4.2 | Passed up to the small files, which took up to 2 s each. A trace showed a steady 35 or so calls to the server a file, of 50 to 100 ms each. The moves after them were not reached |
| A rollback of twelve kinds of change, from two clients and a cloud node | Right on both versions |
| A cloud's links, seen from another client | Both marks lasted on both versions, and `run` offered only the user's own link. The refusal itself cannot show, since the machine's cloud nodes share its disk |

The emulated kernel reads the HPET for each look at the clock. `tsc=reliable` doubled the processor time that the machine used and made nothing faster, so it was dropped.

On NFS the small files of `waits.c` waited 736 and 566 times, where a local disk needs under 40. At least 200 are opens without a hold, and in that slow machine answers outlive their second. By arithmetic MITgcm's 68 reopenings
a day would cost 4 s at 60 ms there. Under a lease on the name's family they could go ahead by path, at the price of a failed job if an outsider takes the name. That was not built.

### With a release build

These ran three at a time, on 32 cores at a load of 10 to 200, mostly near 100. The package was built from 8cfe64e0. QEMU was Debian's 7.2, unpacked into a folder. Only the first is the test. The others were
throwaway copies, made to see what lies behind its slow case. None reached its end.

| Run | Result |
|---|---|
| Unchanged | The package, the units and six cases of MPI-IO on NFS 4.2 passed. It then spent 14 minutes in the first of four passes of the case with 280,000 writes, and was ended by hand after 19 of its 30. Beside it 5,000 such writes took 26 s, and over 4 minutes with a cloud rank, so one pass needs about 24 minutes or more |
| Without that case's two shortest lengths of run | On 4.2, MPI-IO and the replaced file passed. **The rollback failed**: [two ranks missed a file that had come back](bugs/replay-on-nfs-misses-a-file-that-the-rollback-brought-back.md) |
| The same, on NFS 3 only | MPI-IO, the replaced file, the rollback and the seven cases of order passed. The small files took over 10 minutes, with 743 waits. Three jobs warned that they were not still within 15 s for a snapshot. Ended by hand after 28 minutes, before the moves had passed |
| The rollback alone | Passed once on 4.2, and once with `lookupcache=positive`. Ended by hand |
| The rollback alone, with a debug build of 3256a696 | Passed once on 4.2. Ended by hand |

So a release build did not bring the test within its limit: the time goes to synchronous writes in the emulated kernel. An idle host was not tried.

## Left

An `O_PATH` descriptor makes no call when it is opened, so the mount cannot hold its file. Once another node has renamed that, calls on it fail with `ESTALE`. They used to act on whatever had the name.

### On several machines

The test has changed, and has still not passed whole. Each version of NFS now gets four machines side by side, each with the old limit of 30 minutes. Only the shell's loop of that layout was run.

The slow case moves the same words in the same runs, stripes and calls, and makes the same checks. On NFS its two shortest lengths of run have at most 2,000 holes each, for 262,144 and 17,476. A hole after every third word
is still tried there by the case of 5,000 holes, and at full size by `tests/mpi`.

All runs were on 32 cores at a load of 120 to 870. The idle daemons alone then took about two of a machine's four cores. With the HPET a rollback's case did not reach its loss in 9 minutes, and with `tsc=reliable` in under 3, at other
loads, so that is back. One of about 30 boots hung in the kernel's second second.

| Part | Result |
|---|---|
| Two whole runs, on four machines in all | Failed. In the first, with a release build, all four ran the units' job, and relays or nodes did not answer in time. In the second, with a debug build, a snapshot was refused after its 15 s; the other three were ended by hand after 25 minutes |
| The units | Passed twice, and failed seven times for want of an answer |
| MPI-IO at home | All 11 cases passed on both versions, in under 3 minutes each |
| MPI-IO with a cloud rank | Ten passed on 4.2 and six on 3, before they were ended. The slow case took 7 minutes on 4.2, and had not ended after 13 on 3 |
| The replaced file | Passed on both |
| The rollback | Passed twice on 3, and once on 4.2 before the test had its two first looks at names. Twice on 4.2 its snapshot was refused as too slow |
| Order | On 4.2 `in_place` **read a wrong value**, which led to [a bug in leases](bugs/a-lease-that-begins-during-a-slow-write-hides-it.md). With that fixed, it and `passed_on` held on 3. The rest was not reached |
| Moves | Six passed, and each of three tries ended at a move that was refused at its deadline |

On an emulated processor without XSAVE an agent dies of an illegal instruction at its start. The manual now names that need.

A snapshot that meets a rank's short command can fail with `cannot read /proc/PID/root/PROGRAM`. By reading, `rank_pid` takes the command for the rank. The job runs on.
