# A segment's last user is 0 after a moved neighbour's `fork`

- Status: fixed
- Test: `tests/bugs/migration/processes/a-segments-last-user-is-0-after-a-moved-neighbours-fork`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: a program that acts on `shm_lpid`, after another moved rank with that segment attached has forked or ended
- Promise: a snapshot or a move changes nothing that a rank sees
- Shows: 0, where the pid of the neighbour's child is due. The times are right.
- Cause: `fork`, `exec` and exit attach and detach with no call of the library's, and the kernel names no process of another pid namespace.
- Found by: a fixer (a model), as the rest of [the last use](a-system-v-objects-last-use-can-be-causeways-own.md)

## The fix

A second reader (a model) joined two of the rejected ways. A keeper is in the ranks' IPC namespace and the node's pid namespace, so the kernel names the last user to it, even one that has ended.
The keepers note each moved process's own pid under the node's while it lives: as a rank runs on, at each `shmat`, and in the child of a `fork` that may have inherited an attachment. So an exit or a kill need run no code.
A child that skips the `fork` handlers, as after `_Fork` or a raw `clone`, still shows as 0 by reading.

These ways were only reasoned.

| Way | Verdict |
|---|---|
| The keeper asks from outside, and no more | It gets the node's pid of a process that has ended, whose inner pid nobody can look up any more |
| Report forks and exits | A kill and `_exit` run no code. To show every exit to the keeper would crash a process whose keeper has gone, and still miss kills |
| Stop the job when the user is unknown | `IPC_STAT` does not name its field. It would catch a rank that counts attachments to clean up after its neighbours, at the end of its run |
| One pid namespace for a host | Exact, but [a redesign](../signals-among-ranks.md#options) |

From the same cause, a fork or exit during a snapshot's or move's last moment, or by its carrier within that second, can pass for Causeway's.
