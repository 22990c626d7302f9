# Archived output

## The problem

Users move and compress finished output while a model runs. Testers (models) found that a loss in the next seconds ended the job in two ways. With a node lost every minute, most long jobs would meet one.

## A file that spans the snapshot

The replay needs the part that was written before the snapshot, and the journal saves only overwritten bytes.

| Option | Verdict |
|---|---|
| A link at the first write | `gzip` and `xz` refuse the file, with no fault needed |
| A copy of the old part | Works everywhere, but writes all history twice, and can exhaust a quota with no fault |
| A sparse stand-in | Wrong if the replay reads it, and the user's script would archive it over the good file |
| Search the job's directories for its inode and handle | Chosen, for a move. It costs nothing until a rollback needs it |
| A descriptor in the console | Chosen, for any other way of archiving. It keeps a removed file's room until the next snapshot |

Only the last two were built. The console pins the files that are open in a snapshot, and those that its audit finds changed, with at most an eighth of its descriptors. It does so on a local disk, Lustre and GPFS;
the last two were not tried. On NFS a descriptor keeps nothing against another client, and on its own client leaves a `.nfs` name that fails the user's `rm -r`. So [a stop is left there](bugs/compressing-an-older-file-on-nfs-stops-a-rollback.md).

A pin also keeps a file that the job itself removes, and no writer can make it give way. So there are none on a disk with under 4 GiB free, which each audit checks. A job that fills more than that between two audits can still
find the disk full sooner than it would have.

The first version passed the crate's tests and failed in a lab: the console noted a snapshot's open files through another `Journal`, whose pins went with it.

The archive is never changed. The old name goes to a copy, which the replay finishes, so the user finds that file a second time. The audit still calls for a new snapshot, since a descriptor goes with its console.

An inode number alone would not do for the search: ext4 gives January's to February.

## Another's file in a directory that the job made

| Option | Verdict |
|---|---|
| Leave the directory | The replay's `mkdir` would fail, and a model may take that for an earlier run |
| Set the file aside for good | Nothing is lost, but the user's archive has a hole |
| Keep it in the store, and return it once the directory is back | Chosen. That is tried at each safe snapshot, and at the job's end, which makes the directory if the replay has not |

A file that the job has asked about, or could have listed, still stops the rollback: the replay would miss an input.
