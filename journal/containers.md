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

## What went wrong

- After `pivot_root` and a detach, the restorer could not mount `/proc`. The kernel wants an uncovered one in the namespace. The new root is now moved over the old, which stays below.
- `fstat` of a held file gave its name inside. The journal took that for the node's, and refused a rollback.
- Charliecloud binds a deleted file as `/etc/passwd`. Its root ends in `//deleted`, which was first read as a path.
- Bubblewrap's first process stays outside, where the rank may not be able to trace it. It only passes a status on, as the restorer's first process does, so it is left out of the tree, by its name.
- Without root, a second user namespace had no right to give System V objects their ids. The keeper's own is used when the ids are the same, and otherwise such a rank is refused.
- A cloud node makes most of its own mounts read-only, and a container that was read there would have come home so. Binds at their own paths therefore stay as first read.

Not carried: a tmpfs's size and its directories' times, mount flags other than read-only, and covers inside `/proc`. A container is no sandbox here.

## Checks

`tests/hosts` takes five containers through a rollback at home, three moves and a lost cloud node. The random groups went through a burst and a loss in bubblewrap at a site without root, once.

`tests/roms/run` took ROMS on 8 ranks, behind a shell and `tee` in bubblewrap and with an account from SSSD 2.8, through two moves to a cloud, a lost node and two returns. Its data were stock MPICH's, and it took 1,084 MiB against 1,060.
That was one run. Before it, one found that a shell's mapping of SSSD's cache was refused, one of 400 steps ran out of time, and one was refused a pipe on the crowded machine. `tests/zarr/run` wrote stock MPICH's 353 files, in 314 MiB against 354.
