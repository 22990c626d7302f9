# A replay on an NFS client misses a file that the rollback has brought back

- Status: fixed
- Test: `rolled_back` in `tests/site/nfs`, on real clients. `tests/bugs/recovery/undo/replay-on-nfs-misses-a-file-that-the-rollback-brought-back` holds sizes and modes without NFS
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (a cloud is lost), with home's nodes and the console on different NFS clients
- Shows: three ranks each remove a file after a snapshot, and the job is rolled back. In the replay two get `rm: cannot remove 'gone': No such file or directory`, though the server has both files. The job ends with status 0.
- Repeats: at first in 1 of 2 tries, since a slow rollback outlasts the caches. The test now mounts with `actimeo=3600`. In one run without the fix all three ranks then found old sizes and modes, and one old bytes.
  Their listing had cleared the names, so the replay now looks at two names first. That form has passed with the fix, but no run of it without has reached its end. The script without NFS shows the bug at once.
- Found by: a fixer (a model), in a shortened copy of `tests/site/boot`

## The cause

The console undoes the changes through its own client. Another client believes what it has cached for up to a minute, and nothing made it ask. A rank that keeps to its own files never needs that otherwise.

## The fix

`crates/state/undo/src/caches.rs`:

- Before a rollback changes anything, it lists the files and directories in the store. The lists stay until the job ends.
- Before a node starts, restores or takes in its first rank of a timeline, it does a forced `statx` of each listed path, from the top down. So a node that gets a rank only much later does it too.
- A path that is absent or barred there is passed over. If the server gives an error while the cache would still answer, the node takes no rank.
- The client keeps a file's pages through that if any process on the host has it open for writing. So the node drops the pages of the listed files that are open there. It sees only the user's processes.
- The console's own client has the same cache of what the ranks did. It now asks about the directories of the recorded names before it looks at those. That half was read, and not seen to fail.

| Option | Verdict |
|---|---|
| The keeper refreshes a path's directories when it is shown a call | The watcher has by then worked out the call's effects from the stale names, and it is not shown every `stat` |
| Wait until the clients' caches expire | A minute for each rollback, and a mount may ask for longer |
| The console sends the list | A console that takes another's place would not have it, and a message has a limit |
| Open every listed file, to drop its pages | On NFS 4 each node would get a delegation for each rank's log, and the writer would have to recall them all |

A wrong guess: that taking a directory's time back hides the change. Clients go by the time of the last change or the server's counter, which no rollback can set.

## The cost

About two calls to the file server for each older file or directory that a rollback of the job has changed, from each home node, 16 at a time. A file that the job had made costs nothing beyond its directory. It was not measured on a real server.
