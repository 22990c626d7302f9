# Temporary files, seen from the kernel

The first design knew a rank's temporary files by standing in for the C library's calls. The independent check found four silent faults in it: a static
command's file and a staged file were merely absent after a move, a lost node's later files could still be read after a rollback, and those were told from a
stranger's by owner and times alone. All have one cause. The design was right only if its list was complete, and no list of *past* calls can name a file that
the rank will want *later*.

## Options

| Way | Why not |
|---|---|
| A private mount for each rank or job from its start | Every job would need namespaces, also one that never bursts. It hides what the job script staged and what its epilogue collects |
| An overlay on the target, with the source's files below | The target's own `/tmp` cannot be its upper layer while others write to it, and a released node cannot serve the lower one |
| A seccomp filter from the start | Exact for what a rank makes, and says nothing about staged files. A filter cannot be widened later, since a process has one listener, so every job would pay for the widest |
| Carry everything | `/tmp` holds other jobs' files and keys, and a shared scratch holds terabytes |
| Refuse to move while anything would stay | Something always would |
| **Count what stays, and watch for its use** | Chosen |

The list of calls now only chooses what follows. Whether the result is right rests on a census of the directories themselves, and on the seccomp watch, which
sees static programs too. A name is either carried or counted, and a counted name that is wanted stops the job. The census holds hashes, since it goes to a cloud
and has other users' names in it.

Stopping is a poor answer for a staged namelist, so small files of the user's follow unasked. Only from directories that the job names: in `/tmp` the user's files are
mostly other jobs'. Such a copy is never put back over its original, which may have been edited meanwhile. Directories are made when they are wanted, or
`mkdir -p /tmp/$USER` would stop a job. Only the node on which a rank began has a full census. An undisturbed run would never have seen what a cloud's node has in `/tmp`.

## Where a rollback's record lives

| Place | Why not |
|---|---|
| The rank's memory or the agent's disk | Lost with the node, while `/tmp` or a shared scratch is not |
| The console | A round trip for each `mkstemp` in a cloud, or else a window in which a file has no record |
| The undo journal's hard links | They would keep every deleted temporary file in `/tmp` or `/dev/shm` for as long as home's copy, which can be an hour |
| An extended attribute | Links have none, nor has tmpfs before Linux 6.6 |
| **A symbolic link in the same temporary directory** | Chosen |

A record survives exactly when its file does. As a link it is logged with the directories, so it needs no `fsync`. It holds a timeline and an attempt, and no time of
day. It is written before the call, while the name is free, and gets the inode number and time of birth at the thread's next call. Only for a node that dies between the two
does a time decide: the file must have been born within 2 s of the record, by the same clock.

## What went wrong

- The library's own survey looked at the names on its list, and so stopped the job over a key that the rank had read at home. It now has a `stat` that the filter lets pass.
- `mv FILE DIRECTORY` first tries a rename that must fail, and that replaced the directory's record. A record now comes back if its call has failed.
- In a cloud each look by the keeper could cost a round trip, so there it resolves a directory once between snapshots, and does not follow a link in the last
  part of a served path. A link from the job's directory straight to a file that stayed in `$TMPDIR` is therefore not seen.

## Hard links

The independent check found two faults in this design on the day that it landed. The undo journal records a write through a temporary name if the file has other names, since it may have been moved there from the job's
directory. When the program then removed that name, which is not recorded, a rollback took the loss for another writer's and ended the job. The record now says that its name may go. And a file with one name in the job's
directory and one in `$TMPDIR` came back from an image as two files, with exit 0. No copy can keep that link on another node, so a rank that has made or written such a name cannot move, and its job is told that it has no snapshots.
A link that a job script made, and that the rank has only read, still follows as a copy. A later write through it would miss the other name.

## What a mover leaves

A move deletes nothing, and a census learnt who wrote what only from the ledgers of ranks that were still there. So a mover's old version counted as staged, followed its former neighbour, and came back to a rank
that had deleted it. The independent check found that too. A mover's ledger is now kept beside the records. In the agent's memory it would have been lost to a restart or a rollback.
