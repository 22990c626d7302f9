# What a lease vouches for

## The problem

[Leases](file-leases.md) let a cloud node believe a file, or a family of names, past any message. That is sound while every user of the file recalls them, and a user's script does not.
An audit was to cover that: when a rank saw a fresh change, home checked every leased file. Testers (models) then found eight ways round it, all in plain use. A rank learnt of the script's work by a listing, by a lock or by reading an open index;
the lease was an exclusive one; or the script took a name that the node had just decided for itself.

## Options

| Option | Verdict |
|---|---|
| See outsiders by `fanotify` or kernel leases | They miss other hosts' writes, and real sites share their file system |
| Audit at locks and listings too, and audit exclusive leases | Leaves the open index: a home rank's reads are not watched, so nobody knows that it has learnt something |
| Keep a family's lease for `O_EXCL` on a name never seen | A script and a rank that claim the same new ticket would both win, and the job would then be stopped. It would save one round trip of the two or three that such a file costs anyway, for a tenth of the mount's code |
| **A lease only defers writes** | Chosen. It is one sentence, and 700 lines went |

## What it costs

| Habit | Round trips before | Now |
|---|---|---|
| Reading an open input after a message | 0 | 1 |
| Opening an input for each record | 0 from the fourth open | 2. That [had been measured](file-leases.md#inputs-that-are-opened-for-each-record) as 8.8 on top of a model day's 73 |
| `O_EXCL`, a rename or a removal | 0 from a family's third name | 1 |
| A mapped table that is only read | 0 | Its pages are dropped at each message, and the next load costs 1 |
| A log that stays open; new files and reading them back | 0 | 0 |

These are counted from the calls, and were not timed again.
