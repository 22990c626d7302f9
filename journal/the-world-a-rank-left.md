# What a moved rank still finds

Release 0.3.0 was tried with real programs, and five things outside a rank's memory turned out to differ after a move. Each has a
test in `tests/moves/world.rs`.

## The verdict signal

An agent repeats its verdict until the rank calls back, so one nearly always came late. It was a `SIGURG` for the whole process, chosen
because it is ignored by default. PETSc catches every signal and ends the job.

| Way | Why not |
|---|---|
| The stop signal, 33, which no program can catch | A late one still interrupts some thread's sleep |
| A socket | A restarted agent must find it again, by a name that other users could take first |
| **The same signal, for one thread** | Chosen. Our thread always blocks it. The agent finds the thread by the name that it has during a stop, since ids differ inside the rank's namespace |

The old wait also swallowed a `SIGURG` that was meant for the program. That is now raised again.

## Mapped files

A kernel marks a mapping as deleted only when the name goes on its own node. So a cloud rank took a rebuilt program for its own, and the restorer
compared one page: a program was refused for ever, and a table with an equal first page silently changed. The survey now looks every mapped name up,
all at once since each may cross the link, and a file that has lost its name travels page by page. The restorer compares inodes unless the agents have compared contents.

Shipping every mapped file by content would have been simpler. But a served program would then cross once a node instead of once a domain, and
`/proc/self/exe` would point into the store. The refusal said only "status 125" because the new copy's exit reached the log a round trip before its reason.

## Host name and pid

A rank kept its pid and took its target's host name, and on like nodes pids are often equal. Making pids unique at birth needs a
namespace for every rank, also in jobs that never move. A new name only on a clash needs the job's whole history, and leaves a name that is worked out twice
different the second time. So the rank keeps both. A sibling: each namespace counted its pids from 2, so the commands of two moved ranks had the same `$$`.

That left `/tmp/work.PID`, which two ranks with one pid shared silently once they were on one node. Refusing such a pair would refuse most large bursts. So each node starts
a job's ranks in blocks of pids of its own, by running its counter on: at once with privileges, and otherwise through up to 32 pids for each rank of the job.

Blocks part only the ranks that start together. A joiner, or the next job on the node that a burst had emptied, got a moved rank's pid once the counter had wrapped or the node had rebooted:
the same host name *and* pid. With the counter set back, the first try of 16 ranks showed it.

| Option | Verdict |
|---|---|
| A process that holds the pid on the node of birth | Covers strangers too, but dies with the allocation, and a released node never hears that the job has ended |
| A file on that node | A cloud node comes back with an empty disk and like pids, which is the likeliest case |
| The registrars deal out ranges | Exact, but a keeper without privileges would burn half of 32,768 pids to reach its range, half a second for the smallest job |
| The pids in the job's log | A new version of the job, and so a round of reports, after every start |
| **Avoid the pids of all ranks that live** (chosen) | Nearly every pid is free, so it burns next to none |

Agents tell their console, which outlives nodes and cuts. Consoles pool their lists at the leading registrar, unlogged, and repeat them every second. An agent asks once an attempt, while it fetches the
job's environment. The child checks its own pid before `exec`, since keepers that start together take each other's. Two jobs that start at once cannot know each other's pids, so a job takes only
those that equal its number modulo four; for what is left, a target refuses a rank whose pid it already has.

Two faults of that showed later. Blocks were sized by the job's fullest node and counted over all its nodes, so one joiner of a lopsided job walked through two million pids. They are now sized by the ranks that the
attempt starts, node by node, and a round is at most 131,072 pids. And a job array starts more than four jobs at once:

| Option | Verdict |
|---|---|
| More classes | Each costs every rank a pid, and keepers on one node must then hit one pid in many while they take each other's |
| Ranges from the leader, by each node's counter | Jobs that share a node run its counter through each other's ranges, so a miss needs a second round, from inside the keeper |
| Claim the pid after the fork | Exact, but a wide-area round for each rank, and several where nodes are alike |
| **The leader lends the four classes** (chosen) | A job holds one from its first node's question until all its ranks have pids. A fifth waits that long, which is tens of milliseconds |

`MPI_Get_processor_name` stays true, because a group that is made from it after a move must be right. A name of its own for each rank, to match
`MPI_Comm_split_type`, would break every program that uses it as a host name. Refusing to part any communicator that happens to fill a node would stop
most models, since they print the name and a component often fills a node. So the tie begins when a communicator really shares memory.

## Temporary files

The hard part is to know whose a file in `/tmp` is.

| Way | Why not |
|---|---|
| A `$TMPDIR` for each rank | Misses `/tmp` itself, and hides what the job script staged |
| A private mount or overlay after a move | Hides the rank's files from the job's epilogue, and a shared `$TMPDIR` from other ranks |
| All of the user's files that changed since the start | Sends other jobs' files to a cloud |
| inotify, or fanotify without root | Neither names the writer |
| **Standing in for the calls that open and name files** | Chosen. It costs one `readlink` an open |

The list is a memfd and not a table in memory, so that a wrapper before its `exec` and the rank's commands add to it, and `open` stays safe in a signal handler.
Contents go into the image, so a snapshot has them too. Files are put in place before the verdict, since open ones must be opened again by then. That is
harmless because only the rank's own old versions, known by size and time, are replaced. Removing them from the source was left out: a job that ends in a cloud
would then have lost output that it wrote at home.

The first version forgot two cases. An input that the job script had staged was absent after a move, so small files that were read now follow too. And a file made after a
snapshot outlived the rollback, so that an append was doubled: only the abandoned copy knew its name. The agent now keeps that copy's list for the new one.

Standing in for calls still left holes, which [a later design](temporary-files.md) closes.

Two ranks that share such a file move only together. Copying it would serve a table that is written once, and silently go stale for any other.

## A second look

A probe of what a process can ask its kernel, and a reading of each documented limit, gave more differences. Niceness, the scheduling policy and their like are now carried. A System V
id names another object on another node and shows in no descriptor, so the library notes `semget`, `msgget` and `shmget`, and a living object holds its rank. A shared mapping that was made for reading from a descriptor that could write came back from
a read-only one, so a later `mprotect` failed. Refusing it would hold any program that opens its table for both, so the restorer opens the very file for writing. `CLOCK_MONOTONIC_RAW` keeps its lead over the steady clock. That has no test, since a lab has one kernel.

## Commands in the background

An orphan belongs to the keeper, which killed it with the old copy. Letting it run on would hold a node that `shrink` has called free, and its temporary
files would miss the image. So a move waits for it, with the rank running, and looks once more after the stop.
