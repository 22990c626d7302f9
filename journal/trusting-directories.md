# Trusting directories, and placing the journal

## The problem

Testers (models) used a project directory that a colleague may write. A link there made `resume` and the Slurm script run the colleague's program as the user, and `attach` show the colleague's status. A directory in the place of a store got hard links to the user's private files.
All of these were found by name. A store's owner was checked once, and it was then used by path.

Each console also chose the stores anew, one in every served directory that could be written. A change of mode made a new console miss all records, and a store kept the job from removing or renaming its work directory.

## Trust

`causeway_process::own::OwnDirectory` opens a directory, checks the owner of what it has opened, and gives a path through the descriptor. Kept directories, journals, spools and the links that keep files go through it.

The owner is not enough. Under umask 002 the user has directories and files that a colleague can fill and rename. So the two files that say what runs, `job.json` and `handover`, must be the user's, and must not have been open to another writer.

| Option for a file that others may write | Why not |
|---|---|
| Refuse it | `chmod -R g+rwX .` in a project directory is ordinary, and would stop `resume` |
| Sign it with a key of the cluster | A directory must outlast its cluster |
| Mark it with the sticky bit | That shows who made it, and not that nobody has changed it |
| **Date it one second before its birth** | Chosen. Only the owner can do that, and a write undoes it. Where a disk knows no times of birth, such a file is refused, with the `chmod` that mends it |

## Stores

The first console chooses them, and hands the list to its standbys and to `resume`. Each disk gets one. The first lies in the program's directory, where `resume JOB` looks. Any other lies beside its directory if the parent is the user's own.

The highest writable directory, where annexes go, was the first guess. But a node is only known to see the job's own directories, and one that finds no store believes that there is no snapshot, and records nothing.
So a node now changes a directory directly only if it also has that directory's store, and otherwise mounts it. That costs speed on a node that sees one part of a disk and not the program's directory on it.

## What is left

- A job still cannot remove or rename the directory of its first store, nor one on another disk whose parent is another user's.
- If another user has taken `/var/tmp/causeway-UID`, the agent takes another name. Ranks can start on that node and leave it, but one that began elsewhere is refused there.
- The files of a shared `$TMPDIR` are not copied into a kept directory.
