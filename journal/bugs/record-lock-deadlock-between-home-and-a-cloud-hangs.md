# A rank at home and one in a cloud that wait for each other's record locks hang, where at home one gets EDEADLK

- Status: open
- Test: `tests/bugs/files/record-lock-deadlock-between-home-and-a-cloud-hangs`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (a program that backs off at `EDEADLK`)
- Promise: what a rank could see at home stays true after a move, or the move is refused, or the job stops with the cause
- Shows: neither rank got on in 30 s.
- Cause: the home rank waits in its own node's kernel, which does not follow the console's open-file locks, and the console does not know of that wait.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it is open

The home rank's keeper would have to show each `F_SETLKW` to the console, with the locks that it holds. That was not tried. [Among remote ranks](record-lock-deadlock-is-not-detected-in-a-cloud.md) it is fixed.
