# The locks of a lost node

A home rank locks files directly. If its node is paused, nothing can take those locks away, and a file server keeps a dead client's until its lease ends. The replay then got `EWOULDBLOCK` from its own abandoned copy.

| Option | Outcome |
|---|---|
| Give the name of any locked file to a copy | Built and undone: it [lost an outsider's writes](bugs/a-rollback-takes-a-locked-file-from-under-another-writer.md) |
| Do that only if a lost rank is known to hold the lock | Not taken. A process that has the file open and waits for the lock would get it on a file with no name, and no host can see who waits on another |
| Wait for every lock that a lost rank had | Not taken. Each rank has a shared lock on its netCDF-4 inputs, and so may other jobs |
| Wait for exclusive locks, and deal with a shared one when a writer meets it | Built |

## Claims

The watch shows `flock` and the four commands of `fcntl` that set a lock. The keeper writes a *claim* before the call: the file's name and inode, the kind of lock, its bytes, and the host. The console does so for remote ranks.
A claim is a symbolic link, like other records, since a ledger's lines may die with the node. It is outside the intervals, since a lock outlasts snapshots.

Showing each `close` would cost 12 µs, and still miss exits. A marker lock on the same opening would make other processes' record locks fail. So a thread reads `fdinfo` of the keeper's descendants, 50 ms after a lock
and then ever less often, down to once a second, in at most 1% of the time. It withdraws the claims of locks that have gone, and adds those that were taken before the watch began.

A lock does not tell another host whose it is, so two more facts keep others' locks from being taken for a lost node's:

- Before a call that asks for an exclusive lock, the keeper tries a shared one. If that is refused, the claim says that the lock *was taken*. No rollback waits for such a claim, and it ends no job. The thread replaces it once the rank has the lock.
- Each claimant locks a file of its own among the claims. Once that is free, the node's locks have gone, and so have its claims, but for the exclusive locks that the replay needs whoever has them.

## The rollback

After the files are back, the console tries each claimed lock. One that is free, or whose file has lost its name, as a new output has, is forgotten. For an exclusive one that is held, `run` names the file and the node, and waits.
A claim can be stale, or another process can have got the lock since. That costs a wait for that process, and no data.

A shared lock that is still held delays nothing. If the replay asks for an exclusive lock on that file and would wait, `run` says for what. If the call would fail, the job stops with the cause.
Holding such a call back until the claimant has gone was not tried.

A lock that only a mapping keeps is not seen. A shared lock on another file server than the journal's may outlast its claimant's own, and a writer is then refused with no word.

A probe showed that `/proc/locks` still lists a `flock` that only a mapping keeps, with its taker's pid. A keeper could claim one from before the first snapshot by that. It is not built.
