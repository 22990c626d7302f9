# A moved rank's session id is 0

- Status: open
- Test: `tests/bugs/moves/a-moved-ranks-session-id-is-0`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: a program cannot tell that it has moved, and names made of its ids stay the same.
- Shows: `getsid(0)` gives the keeper's pid before a move, and 0 after it, in a rank and in its wrapper's commands. The pid, the parent's pid and the process group stay. No model is known to use the session's id.
- The tester's cause, not checked: the session's leader is outside the rank's new pid namespace.
- Repeats: 3 of 3 runs at 21edec23; the control is right.
