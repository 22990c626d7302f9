# What ends a node's knowledge

A node answers from what it knows until its rank has *news*. Each caller used to decide for itself what counted as that, and ten bugs were callers that forgot.

## Names

One function now takes every answer about a name, also those that nobody waits for. It is news if the name has come, gone or passed to another file. A name that the node sees for the first time is news only if its file changed
in the last 10 s: otherwise each input that a program opens at its start would put all the others in doubt.

An answer counts from when its call was last queued. Counting from its arrival let a message overtake it.

## Pages

Loads and stores make no call, and only messages refreshed them. Now so do locks, changes of names, news in a lookup or listing, and a timer. The mount asks for that through the same page as a rank, so that it covers all the job's directories.

The mount used to look in `/proc` for whether a read was for a shared mapping. Pages that were read before the mapping existed fooled it for good. It now takes all pages for data, unless the file is a program or library.

## Changes from outside the job (reasoned)

A shared lease carries knowledge past a message, and only the job's own calls recall it. A rank at home could read a new file, say so, and be contradicted by a cloud rank.

| Option | Verdict |
|---|---|
| No shared leases | Complete. Every read of forcing after a message would cost a round trip, which two tests forbid |
| `inotify` at the console | Misses other hosts, and its recall only races with the message |
| The keeper compares versions at each open | Misses reads of an open descriptor, and a change between its look and the call |
| **No shared lease on a file that a rank at home uses** | Covers all ways of reading that file. The first such use recalls the lease and does not wait, so a cut holds up no reader |
| **An audit before any rank sees a fresh change** | Home looks at every leased file, and the rank waits for the recall of those that changed. It covers a flag file, and a cloud rank that notices before another |

The last two were built. Only changes of the last 10 s start an audit, since a holder trusts nothing for more than one.

Three narrow ways are left, each for at most a second: the only sign is a name that has gone, or is in a listing; the sign changes in the microseconds between the keeper's look and the call; or a rank at home reads it through a descriptor that stayed open.

## What it all costs

This and [naming files by identity](naming-files-by-identity.md) together, for one cloud rank at 60 ms. Each figure is the median of three runs of a development build on a busy machine, and the runs lay within 0.15 s.

| Habit | Before | After |
|---|---|---|
| 20 new files | 0.07 s | 0.07 s |
| 20 files overwritten with `O_TRUNC` | 0.08 s | 1.42 s |
| A new file reopened 20 times for update | 0.07 s | 0.46 s |
| 20 times `fopen` to append, a line, `fclose` | 0.08 s | 1.32 s |
| 40 steps of one round trip, each reopening an input | 3.01 s | 2.99 s |
| The same, if a rank at home reads it too | 3.02 s | 5.18 s |
| The same, if it lies two directories down | 3.26 s | 5.35 s |

The cases of 50 small files and of 200 records met their aim of 0.5 s in three runs each, before and after.

MITgcm's coupled case gave the same 8,187 files as under stock MPICH, through moves and two lost nodes. But its day in a cloud took 4.1 to 9.2 s, beside 2.4 to 3.2 s before. It reopens each diagnostics file 17 times, and the first guess was
that those opens now waited. A count of home's calls over 8 days showed 106 of them, and 97,000 calls that checked kept files in batches.

| Change | Calls for batches |
|---|---|
| None. Each checked file now costs a lookup and the end of a hold as well | 97,000 |
| A batch grows only by the lookups that the last one saved | 97,000. Two ranks that miss together had looked like a batch that was too small |
| A batch goes on to earlier files only after an input, and not after the node's newest output | 1,300 |

What is left in those 8 days, for 7 ranks together, is about 110 opens that wait, each for a round trip. By then the machine was four times overloaded, so the days' lengths said nothing.
