# A replay on an NFS client misses a file that the rollback has brought back

- Status: open
- Test: `rolled_back` in `tests/site/nfs`. It needs a kernel with NFS, so there is no script in `tests/bugs`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (a cloud is lost), with home's nodes and the console on different NFS clients
- Shows: three ranks each remove a file after a snapshot, and the job is rolled back. In the replay two get `rm: cannot remove 'gone': No such file or directory`, though the server has both files. The job ends with status 0.
- Repeats: in 1 of 2 tries on NFS 4.2 with 8cfe64e0, where the replay began 5 s after the loss. In the other the rollback alone took 14 s. One try each passed on NFS 3, with `lookupcache=positive`, and with 3256a696.
  The last two were slow as well, so they prove neither the cause nor that the bug is new.
- Likely cause (read, not proved): the console undoes the changes through its own client. A home node's client remembers that the name is absent until it next asks about the directory, which may take a minute,
  and nothing was found that makes it ask before the replay. Old sizes, modes and pages may outlast a rollback in the same way. That 375d45a6 takes a directory's time back has not been ruled out.
- Found by: a fixer (a model), in a shortened copy of `tests/site/boot`

## Options (reasoned; none was built)

| Option | Verdict |
|---|---|
| The keeper refreshes a path's directories when it is shown a call | The watcher has by then worked out the call's effects from the stale names, so the undo records could describe another call than the one that runs |
| Wait until the clients' caches expire | A minute for each rollback, and a mount may ask for longer |
| Before it restarts a rank, each home node does a forced `statx` of every directory and file that the rollback changed | The likeliest fix. `refresh_names` in `crates/state/files/src/home/nfs.rs` does so for served directories. The nodes need the list from the console |
