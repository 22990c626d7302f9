# Ordinary accounts

The manual's site has a `causeway` account for the daemons and a person who runs `run`. Every test ran as root, so nobody saw that such a job had two authors:
the agents' user at home, and the person, through the console, in a cloud. Neither could change the other's files, and home's keepers could not enter the journal.

## Who writes the job's files

| Option | |
|---|---|
| Open the journal to the agents' user | Mends one of the two bugs. The console still could not undo, or append to, a file of mode 644 that a rank made at home. It also opens saved private bytes to a second account |
| Refuse the move and the snapshot if the users differ | Safe, but the manual's own site could then not burst |
| Mount the directories on a node only once the job bursts | A running rank cannot be put into a mount namespace, and its earlier files have the wrong owner already |
| **Mount them from the start on every node whose agent is another user** | Taken. It is one condition beside the marker file, and uses the path that a node without the login disk takes anyway. Every file is the person's, as under stock MPICH |

The cost is that such a site's file calls at home go through the console, also in a job that never bursts. Running `run` as the agents' user keeps the direct path.
Users are compared by number. Two accounts of one number and other groups are not told apart.

## The library's path after a move

A rank's `LD_PRELOAD` names its first node's `--library`, whose default holds the user's number.

| Option | |
|---|---|
| Rewrite the environment in the new copy | Python and every shell keep copies, and `system` and `popen` do not pass through our `execve`. A thread that was stopped inside one has read the old value already |
| Bind the target's library there, in the rank's mount namespace | Needs a mount point, which must be made on the disk just the same |
| One default for all users | Two accounts' agents could not follow each other on a node, as they do under Slurm |
| **Install the library at that path on the target, or refuse the move** | Taken. The directory gets the agent's usual check of its owner, which also stops another user from putting a library there |

## Scratch directories

The first idea was to check them on every node as it gets ready. That refuses a job whose `TMPDIR` is nonsense everywhere and unused, which runs under stock MPICH.
So the source says which of them the rank could write in, and the target must make just those. Under a view the check is at the start, since a rank may begin there.
A directory that exists and is another's is refused and not covered: whoever mounted a disk there did not mean the job to fill the agent's.
