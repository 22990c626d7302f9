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

## Whose file is it

A restore took a name, a size and a time for proof that a file was the rank's, and a rollback took the name alone. Testers destroyed other people's files both ways.

| Proof | Why not |
|---|---|
| The site beside each version | A site holds the boot's id, so a restarted node would lose its files. On one site it still takes a stranger's file for the rank's |
| The journal alone | It begins with the watch, and a mover's keeper gets no call after the stop in which to complete it |
| **The file's inode number and time of birth, in the ledger** | Chosen. No copy has them. For a file that is older than the rank the site is added, since nodes made from one disk image agree in both |

A move also wants a version that the rank has had, so that an outside edit is not lost. The journal adds one case: what a copy placed that never ran.

The first version consulted a copy of the ledger from before the stop, so a file that was in its first snapshot and then written in place was refused as a stranger's. No test had that plain case. Random file calls under
reboots met it in 4 of 20 runs. I first blamed a race, until the same file failed in run after run.

The race is real too. A rename's record was written before the call, over that of the file which it was to replace. If the node died between the two, that file had no record, so a
rollback left it, and the restore then refused it as a stranger's. A record now names both files until its call has returned.

A target's own file may stand in for a large one that stayed. Size and time do not prove that, since `tar` gives all parts of a mesh the same. Hashing at each census would read gigabytes at every snapshot, so the two
are compared by digest at the first use, if the first node still answers.

## Partings and meetings

All that follows was replaced by [one table of claims](one-table-of-claims.md), but for the ticket and the question to the first node.

Ties and the census describe one instant. What a rank would find undisturbed is simple to state: the directory of the node where it began, as job scripts and the ranks that began there
(its kin) have changed it since. After a move that directory is spread over several nodes.

| Way | Why not |
|---|---|
| Tie all neighbours | No rank that has a scratch file could leave by itself, which ruins the burst |
| Tell those who stay which names left | Says nothing of names that are made later, and stops a rank whose copy is still right |
| Count again every second | A barrier is faster than any period, and 512 nodes would send lists for ever |
| Refuse a move if both ranks have ever had a name | A file that was shared once at the start would tie ranks for good. A clash with a name not yet used still needs the guard |
| **Ask at the use** | Chosen |

A keeper asks, through its agent, only about a name that the rank has not written, and not when the call replaces the file or wants a free name. So `mkstemp` and a rank's own files cost nothing. A probe
for an absent name costs a round trip, and so does each opening of an input. The answer is not kept, since a message may announce a change at any time. Directories that exist only on the other
node are made, or `if (!exists(d)) mkdir(d)` would stop jobs. Removals are not asked about, or a final `rm -rf $TMPDIR/*` would.

The first node may no longer know the job. So it seals the list of temporary directories with a key of its own, and the rank carries that ticket. The answer holds hashes and follows no link. A node
that the job does not hold, in a domain that can be reached, is taken to be switched off after 10 s of silence, until it answers.

A meeting needs no question. Each record holds a number for the directory in which its writer began, so nodes that share a scratch disk count as one.

### One rule for asking

The exceptions above were guesses, and a tester broke each: two ranks overwrote one name and each read its own, both won `mkdir lock`, and an `unlink` missed the other's file. So every use asks, unless the rank has
itself written the file that is there. That is sound since it asked when it made the name, and its kin are stopped before they make it too. A call that makes or removes a name asks only the kin's nodes, so ranks that moved together pay nothing.

| Way to spare `mkstemp` its round trip | Why not |
|---|---|
| Know it by `O_EXCL`, mode 0600 and a name that looks random | One more guess. A lock file may look just so |
| Ask afterwards, and fail the job on a clash | Both winners have acted by then, and a lock that was held briefly is missed |
| A lease on each directory | Neighbours that both make scratch files would take it from each other at every call |

Two that ask at once would both hear "absent". So a keeper first leaves a claim on its own node, and the higher member gives way.
[Directories](a-directory-of-parted-ranks.md) need more than that.

### A name that is looked for at every step

Asking at each use made a rank at home, which sent no message, wait through a cut. If the maker and the looker are cut apart, one of them must wait, or a file that a message has announced may look absent.

| Way | Why not |
|---|---|
| Answer "absent" in a cut | The last message before the cut may have announced the file |
| Tell the origin of every name that is made | Each `mkstemp` in a cloud would cost a round trip, and wait through a cut |
| Hold messages until the origin has heard | The same wait, for messages inside the cloud too |
| **A lease on the one name** | Chosen. Only a rank that makes a name which another looks for waits |

The grantor's mark is a file beside the records, so it outlives its agent and a keeper finds it with one `stat`. The first look at a name in an epoch still asks, and only a name that is asked about twice is leased, or each of `mkstemp`'s would leave a mark.

### Directories after a meeting

Two directories of one name became one. So one rank's `mkdir` failed for a stranger's, its `rmdir` took the stranger's away, and its listing showed the stranger's files.

| Way | Why not |
|---|---|
| Stop the job, as for files | `mkdir -p $TMPDIR/work` on every node is ordinary, and every `shrink` would end such a job |
| An instance for each origin | A rank that runs cannot be given one, and the name may be made long after the move |
| **One directory, and a mark for each origin that has it** | Chosen. The keeper answers `mkdir`, `rmdir`, looks and listings for the rank's origin |

A node's keepers take a lock on the store for `mkdir` and `rmdir`, and make the `rmdir` themselves. Otherwise one could remove the directory just after a stranger was told that it had made it.
A look in the instant in which a stranger makes the directory may still see it. A rank that then makes a name in it is marked as having it.

### One name on every node

Stopping at a meeting made a job that writes `$TMPDIR/progress` on every node unable to lose one.

| Way | Why not |
|---|---|
| Let one file replace the other, and stop at a read | An open descriptor reads unseen, an image carries the stranger's bytes, and a program that reads its file back still ends |
| Take a node that the job was not offered | It may be another job's, and there may be none |
| Swap each origin's file in before each call | A keeper is not told when a call has run, so it cannot hold the name that long |
| An instance for every newcomer | It would hide from all of them what the node's job script staged |
| **An instance where names clash** | Chosen. It changes only rollbacks that were likely to fail |

Each image's note lists, by hash, the names that its rank has written, also those that have gone. A node reads all its notes before it restores any rank, so a rank waits for its node's slowest image. Instances go by the site that a
rank began with, so ranks with a shared scratch disk keep sharing it. To the census and the journal an instance is one more site. Moves make none, since a move can be refused.

### Notices

Ranks that began on different nodes with one shared scratch disk are not kin, so they did not learn what a mover wrote.

| Way | Why not |
|---|---|
| Serve such a directory, as `--files` would | It would open a site's whole scratch disk to the clouds for writing, unasked, and send each rank's spills over the wide area |
| Make all those ranks kin | Each `mkstemp` would ask 1,500 nodes |
| **The disk keeps a notice for each name that a mover writes** | Chosen. A name costs one question to the first node, and one to each node that may have it |

A notice is an empty file in the store, posted by the first node's agent as it answers the mover's question. Those of names that have gone are withdrawn with later ones, unless an image has held the name.
A directory that the job names counts as shared if its file system is not a local one, or if the node is a container beside the console. The nodes that no rank leaves take no part in a move, so one node tells them all to begin checking.

The same notices on a node's own disk tell a rank that never left which names its kin have, so it can make any other through a cut.
