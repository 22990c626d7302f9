# A rank at home and one in a cloud that wait for each other's record locks hang, where at home one gets EDEADLK

- Status: fixed
- Test: `tests/bugs/files/served/record-lock-deadlock-between-home-and-a-cloud-hangs`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (a program that backs off at `EDEADLK`)
- Promise: what a rank could see at home stays true after a move, or the move is refused, or the job stops with the cause
- Shows: neither rank got on in 30 s.
- Cause: the home rank waits in its own node's kernel, which does not follow the console's open-file locks, and the console does not know of that wait.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

While a remote rank that holds a lock has waited for half a second, the console asks the agents of the nodes that reach the files directly. Each reads from `/proc` which of its ranks' threads are in `F_SETLKW`, and what they hold.
Those waits join [the remote ranks' own](record-lock-deadlock-is-not-detected-in-a-cloud.md), and the remote rank that closes a circle gets `EDEADLK`. A wait counts only if it was seen twice, and after the remote one began.

A circle of two ranks at home and two in a cloud gave one `EDEADLK`, and chains of waits of 4 s with no circle gave none. Other tests are in `home/deadlocks.rs`.

| Option | Verdict |
|---|---|
| Have the keeper show each `F_SETLKW` | A rank with no snapshot, move or lease is not watched |
| Read waiters from `/proc/locks` | It has only those that wait in this kernel, and not at a file server |

It costs one idle stream from each such node of a job that has a node outside home, and about 2 s until the error. A wait is missed if the agent may not trace the rank, as after its restart under Yama, or if it is in a command that a second thread has started.
