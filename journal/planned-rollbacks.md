# A rollback plans before it changes

Testers (models) found 30 ways in which a rollback stopped half-way or harmed another process. They had three causes. A rollback found its rights and its room as it went, and a second console checked
nothing. Files were restored in place whoever had them open. And directories had no identity.

## Check, prepare, change, commit

Every store checks, makes its copies and stores a plan. Only then does any change a file. Each commits by renaming a whole interval, and so does a mark. The audit runs the same check of rights, so a closed
directory brings a new snapshot before any loss.

| What the plan holds | Outcome |
|---|---|
| Every step, which a second console replays | Not built. That console must turn a restore in place into a copy, since the first may be paused with the file open |
| Nothing: the rollback writes ledger lines, as one more writer | Not built. The replay's goals come from the ledgers, and would count the rollback's own work |
| What cannot be told afterwards: goals, finished copies and the renames of directories | Chosen. The second console runs the usual checks, with old bytes allowed anywhere, and works the rest out again |

A later rollback first finishes the stored one, at its own timeline and snapshot. So there is never more than one.

## In place or a copy

A write lease, taken and given up at once, says whether anybody has a file open on a local disk. Holding it through the restore would let a paused console block its successor for 45 s, so the restore
takes plain locks instead. A network's disk says nothing, so there every changed older file is copied.

An open writer would lose its later lines to a copy, so an older file stays in place for it, and a new one refuses the rollback. The kernel does not say whose a descriptor is, and a paused rank has them too.
So that refusal needs a second lease, on the notice, to show that no writer of the job lives. A first version also refused under a record lock. An older script showed that this stops a job that shares a table.

On a network's disk, writers on the console's own host are found in `/proc`. Still unseen: an idle writer on another client, and a process that locks a file only after that has gone to a copy.

The price is `tail -f`, which stays with the old file and falls silent, where it used to start over. Nothing tells it from `gzip`: both have the file open for reading, either may stand at its end, and a cut under `gzip`
loses the archive. Going by a program's name would be a guess, and other clients' readers cannot be seen at all. `tail -F` follows the name.

## Directories

A renamed directory goes back by one rename. A new one is parked, and the keeper answers the replay's `mkdir` by renaming it back.

| Option | Outcome |
|---|---|
| Swap it in when the call is settled | Not built. That is up to 50 ms late, and another rank that had entered the fresh directory would be left in a dead one |
| Move the entries into the fresh directory | Used for a cloud's `mkdir` and for a rename. It cannot move a colleague's subdirectory, or a process that works there |
| Count the directories of one name, and return to the right one | Not built. The rollback is refused, and a snapshot follows the audit |

## Identity

Keys by handle fail between an NFS server and its clients, and linking every removed file keeps the room of all scratch files. So a new file gets no record at all, and an older one's record has its birth.
A later interval's record replaces a dead file's. Within one interval the rare clash rules the rollback out until the next snapshot.

The store lists the boots of the machine whose disk has it, since clones share machine ids. At `resume`, a file that is open at an offset is compared by its time, size and last 4 KiB. The time was first left out, since users `touch` files against purges, but that [mixed two runs](bugs/resume-mixes-two-runs-in-an-output-file-of-fixed-size.md).
If the store itself has a new identity, the directory has come back from an archive, and copies are taken for the files [under `--feed`](bugs/a-restored-job-reads-on-in-a-cut-or-different-input.md).

Two rules rest on signs and not on proof. A replaced file that is open for reading and writing counts as a log if the old one still has a name or the new one is empty. And a lapsed lock file is taken to guard only its own
directory's tree. Refusing every lapse would end each job that holds such a lock at its first loss at home.

## Syncs

`syncfs` took 3.8 s on the busy test machine, since it waits for everybody's writes. So the recorded files are synced one by one, while the ranks run. Before the first snapshot nothing is recorded: a tree of up to 2,048 names
is walked, and a larger one gets `syncfs`. Ledgers are not synced on a local disk. After a reboot they count as partial, so a file that was being written may need `resume --feed`.

## Costs

On ext4, in the development build, at a load of 40 to 60 on 32 cores, three runs each. The earlier figures are the manual's, from another day and build.

| | Before | Now |
|---|---|---|
| Overwriting 1 MiB for the first time since a snapshot | 1.2 ms | 3.9 to 5.8 ms |
| A mark | Under 3 ms | 0.1 to 1.4 ms |
| Undoing 12,000 files of 2,000 writers | 2.1 to 5.2 s | 3.9 to 4.1 s |

Not measured: the later safety of a snapshot, and the copies on a network's disk, which take the room and time of each changed file's old size.

## Tests

`commits.rs` fails each changing call of a mark and of a rollback in turn, under a seccomp filter, or fails all from there on and empties the journal's unsynced files. With shell scripts as writers it took 8 minutes, so it
calls the recorder itself. `outsiders.rs` draws a day's steps and an outsider's deeds. Twenty more seeds run with no privilege, and a colleague does half of their deeds.
