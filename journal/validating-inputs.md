# Validating a replay's inputs

## The problem

A replay finds the file system as it is at the rollback. Whatever another process did since the snapshot, it sees sooner than the job did.

Four passes of bug fixes had tried to tell the replays that this harms from those that it does not. The code noted only files that were opened and had bytes. It let an open file grow, by hashing up to 4 GiB at each snapshot and
reading NetCDF's header. It followed each replay to see whether it passed over a file, and read the numbers and dates in the names of output. That left seven bugs open, five of them wrong answers with status 0. Two more wrong answers came from the manual's own list of limits: a flag
that appears between two steps, and a table outside the job's directory. Both gave `storm storm` for `calm storm`, with no warning.

The fixes had swung, since [no check can decide](bugs/replay-takes-appended-observations-at-an-earlier-step.md#why-no-check-can-decide): a model that waits for its feed makes the same calls as one that takes whatever has come.

## The options

| Option | Why not |
|---|---|
| Give the replay the first course's answers | Ranks that poll do not repeat their calls. Reads and loads from mappings are not seen, and the old bytes are gone |
| Hold others' changes back | Home's ranks read the real disk |
| Guess from what the replay reads and writes | That was the code before |
| **Validate, and ask** | Chosen. A rollback runs only if no answer has changed. Only the user can say that a pause would not matter, and does so with `--feed` |

The price is that a job with a steady feed needs the option. `run` tells it so at the first arrival, and not at the loss.

## How it works

`causeway_access::ReadSet` decides, with no I/O. Its notes lie among the undo journal's records, where the first offer wins, so 2,000 writers need no messages.

**The job's own changes.** The earlier code dropped every name that the job had changed. So it missed a `STOP` file that the job sees and removes, and any inbox. Now an answer is noted if it comes before the job's own first change of that name or file, and is
compared with what the rollback *would leave*. A record enters the write set before its change is made, so "look, and then ask the write set" has no race.

**Listings** hold the job's own files too, and records have no order. Three ways were weighed to learn whether a listing came before the job's change of a name:

| Way | Cost |
|---|---|
| Compare the records' times | A job that makes a file and lists it in one tick of the clock is ambiguous, and Lustre's tick is a second |
| Take the job's changes out of each listing as it is noted | Each listing reads every record of the interval |
| **Hold a name against the listing as it enters the write set** | One look for the listing's record, for each first change. Chosen |

**Feeds** are applied when the console judges, and not when a writer notes. So `set --feed` works backwards, and no node needs to know of it.

**`stat` at home.** A permit let the library answer most `stat` calls without the keeper, which therefore never saw a test for a flag. The library now keeps 4,096 hashes of calls with their answers, and shows a call to the keeper if its hash is new since the snapshot. A relative path costs a second
`stat`, of its directory, since the keeper does not see `fchdir`.

**Clouds.** The first plan was to note the requests that reach home. That fails both ways. A mount finds a name absent from its copy of the directory's names, and asks nobody. And it asks ahead about files that no rank wants, such as the output that it wrote earlier, so archiving that would have stopped a rollback.
The second plan had the keeper look at each path, as at home, which would double the round trips of a `stat`. So the mount tells home what it has told a rank, once for each answer and snapshot, and nothing waits for that. An answer from the last half round trip before a loss can die with its node. The replay is then one of a job that was a moment slower.

**During the replay.** A check at the rollback is not enough. A script that prepares tomorrow's forcing once the job has read today's may put it in place before the replay has read that again. So the replay's read set begins with the lost course's answers,
and the console keeps that interval and watches over it. It also begins with the state of each name that the lost course changed. Only a change that the replay may have *seen* counts:
a second answer, other bytes in a file that it may hold open, or a change that it has built on. The console then asks for a rollback, which the journal refuses, so the job is kept as for any changed input. The kept snapshot
may hold the early answer, which is what `resume --feed` accepts. A job that has ended meanwhile fails.

**When a replay has caught up.**

| Test | Verdict |
|---|---|
| Three times the lost time, and thirty for names that had changed by then. Absent names were left out | The first design. A slower replay, or a flag, gave a silent difference |
| It has asked each name again | A model that reads one file at every step passes at its first |
| It has asked each name as often | Ranks that poll do not repeat their calls, and caches hide most of them |
| It has written the same bytes | Never true of a log with times in it |
| **It has done as much to each name, and each rank has printed as many lines** | Chosen. Others knew of the lost course by nothing else, so from then on the job is one that was paused |

"As much" is `causeway_access::Progress`: the files put under the name and taken away, and then the bytes written to the last. Both ride in ledger lines that were written anyway. A replay that is lost too hands on what it had left.
Names that the job made and removed again were first left out, since `mkstemp` gives others. That was [one of several gaps](gaps-in-the-rule-on-inputs.md).

The price is a stop for a `STOP` file that the job sees while it is still behind: no check can tell it from a flag that changes the physics.

Going by each name alone was wrong. A tester (a model) found three ordinary jobs that never caught up: a timing line one digit shorter, restarts written by the clock, and a loss during `sed -i`. So we let a replay also catch up once its sums over all names
were further than the lost course had come. That was a guess, and within ten minutes the same tester had [a wrong answer](bugs/a-fast-rank-ends-the-watch-over-a-slow-ranks-replay.md) from it. Sums for each rank do not exist, since the console writes for all the clouds,
and counts of MPI calls would not have helped, since those ranks make none. Now each name must be reached, and the sum only lets a count of writes stand for one of bytes. That mends the timing line.
The other two are [needless stops](bugs/a-loss-during-a-write-under-a-random-name-keeps-a-replay-behind.md) again: nothing tells a name that the replay will never write from one that it has yet to.

**Descriptors.** `fstat`, `fgetxattr` and a seek to the end count as a `stat` of the file's present name. The C library calls `fstat` in every `fopen`, so replacing such an input by an equal copy now calls for a snapshot too.

**Moved files.** A file that the job has renamed, alone or with its directory, is still an input. Its answers are noted under the name that the rollback would give it.

**A console's own disk.** A cloud rank's command looks at `/usr` as the console has it, and the next console has another. Such a note carries the kernel's identity, and only that kernel judges it. On other disks [the replay does](bugs/a-replay-reads-a-changed-file-on-its-nodes-own-disk.md).

## Wrong guesses

- **That the inode's time of change could simply be compared.** The journal keeps a removed or renamed file by a hard link, so freeing an old interval moves that time, and so does any rollback. Counting it only for files with one link then missed `cp -p` onto a file with two. It now counts unless the journal has a link, and such a file is hashed whatever its size.
- **That `stat` of a directory should count as a listing.** `mkdir -p out` and `realpath` would then have made every archived file, and every new file in `/scratch`, a changed input. A directory's times are a limit.
- **That a replay depends only on what the lost course asked.** The property found an exclusive create, which had asked nothing, failing in the replay on an outsider's file.
- **That open files could be stamped at leisure.** Nodes report them after the ranks run again. A file on the journal's disk whose times are later than the snapshot's mark now counts as changed.

## What it is held to

The seeded property in `crates/state/access/tests/one_kernel` replays every call after each rollback that the read set allows, with outsiders' changes among them, and demands its first answer or a stop until the last change is redone. It also demands that only an outsider's change can cause a stop. Each of four faults that were put into
the read set failed it within 58 seeds. `crates/state/undo/tests/rollbacks/inputs.rs` plays shell scripts under a real filter, and `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system` plays 34 stories at home and in a cloud.
