# Carrying a container

## The problem

A new copy was made in its node's mounts, so a move silently took a rank out of its container. That was then refused, and such a job had no burst and no snapshots.

## Options

Only the last was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| Run the runtime again, around the restorer | It would cover packed images. But nothing says where the runtime's arguments end in a wrapper script, so it needs an option, and the runtime on every node |
| Restore outside, and then enter | A process with threads cannot enter a user namespace, and its mappings would show paths from outside at the next move |
| Translate every path everywhere | The undo journal, the claims, the ledger and the file service all know a file by its path |
| **Read the mounts, and make them again around the restorer** | The image holds only paths from inside, and the library needs no translation |

The agent compares the rank's `mountinfo` with its keeper's. A mount whose device and root the keeper also reaches is a bind of that path. A tmpfs, or a file that has lost its name, travels as content. Anything else refuses.

**What a rank can write has one path on both sides.** That rule spares the third option. Read-only mounts may lie elsewhere, and the keeper translates looks at them, so that a rollback validates the right file.

## What went wrong in 2b934b00

- After `pivot_root` and a detach, the restorer could not mount `/proc`. The kernel wants an uncovered one in the namespace. The new root is now moved over the old, which stays below.
- `fstat` of a held file gave its name inside. The journal took that for the node's, and refused a rollback.
- Charliecloud binds a deleted file as `/etc/passwd`. Its root ends in `//deleted`, which was first read as a path.
- Bubblewrap's first process stays outside, where the rank may not be able to trace it. It only passes a status on, as the restorer's first process does, so it is left out of the tree, by its name.
- Without root, a second user namespace had no right to give System V objects their ids. The keeper's own is used when the ids are the same, and otherwise such a rank is refused.
- A cloud node makes most of its own mounts read-only, and a container that was read there would have come home so. Binds at their own paths therefore stay as first read.

## What the port changed

The design is 2b934b00's. It was read again beside the guards that had come since.

- **The keeper translated for every process with other mounts,** by the first container that it had seen. A command that bound the job's directory at `/data` inside the rank's container would have had its changes taken for the container's own, and left out of the journal.
  Now only the rank's mount namespace is translated, its table is read again when the kernel reports a change, and any other falls to the older guard.
- **That guard took a memfd for a file in the root directory,** which ruled out every rollback under Charliecloud.
- **A monitor went by its name alone,** so a user's script of that name would have been dropped from the tree. The agent now goes by its program.
- **Mapped files were read through the monitor's root,** which is the node's. The tests hid that, since their images have the node's `/usr`.
- **Capabilities.** Bubblewrap empties the bounding set, which alone refused it. That set bounds nothing under `no_new_privs`. A container's root without its capabilities is refused, since its copy would have them.
- **Labels.** A field in the manifest would have made every kept image look damaged. Older labels are read without it.
- **Apptainer** had not been tried. Its `starter` waits outside as bubblewrap does. It binds `/etc/localtime` from where the link leads, writable, which now counts as its own path.
  Its default root is an overlay whose layers are mounted only in a namespace that has gone, so it is refused. With `--underlay` the root is a tmpfs of binds.

A container is no sandbox here. The library cannot tell its tmpfs from its node's disk, so a file that the rank writes there refuses moves, and a loss of that node stops and keeps the job.

## A second reading

A tester (a model) ran four ranks in bubblewrap through two moves and two losses. They appended to and renamed shared and temporary files, also through links from the image and the container's root, and all were right. These were not:

- **A link in the job's directory to a path that only the container has,** and which leads back into that directory. The guard went by the longest part of the name that existed, so it missed the file's creation, and a replay found a file that had not existed.
  It now follows a link to nothing, and one in `/tmp`. Translating such links for the journal would be new undoing, so they only rule a rollback out.
- **Mount flags, a tmpfs's size and its directories' times were lost,** and a read-only file with no name became writable. All are carried. A bind gets only the flags that its runtime added, since it passes them to all mounts below.
- **Covers in `/proc` were lost.** Refusing all would refuse bubblewrap as root, which makes up to three paths read-only. The restorer does that again, and any other cover is refused. A read-only `/proc/sys` cannot be carried so, since a copy sets its ids there.

The tests that replaced the old refusals had dropped a rank with only user ids of its own, and no longer checked why a snapshot was refused. Both are back.

## Checks

`tests/hosts` takes containers of `unshare`, bubblewrap 0.12, Charliecloud 0.31 and Apptainer 1.4.5 through a rollback at home, three moves and a lost cloud node. Bubblewrap and Charliecloud did three moves and a loss at a site without root, once.
Bubblewrap and Apptainer did the same once as root, with an image that had its own C library and programs. No setuid runtime was tried.

With 2b934b00, ROMS on 8 ranks, behind a shell and `tee` in bubblewrap and with an account from SSSD 2.8, went through two moves to a cloud, a lost node and two returns, once. Its data were stock MPICH's.
