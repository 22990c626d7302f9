# A moved rank's session id is 0

- Status: fixed
- Test: `tests/bugs/migration/processes/a-moved-ranks-session-id-is-0`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: a program cannot tell that it has moved, and names made of its ids stay the same.
- Shows: `getsid(0)` gives the keeper's pid before a move, and 0 after it, in a rank and in its wrapper's commands. The pid, the parent's pid and the process group stay. No model is known to use the session's id.
- Repeats: 3 of 3 runs at 21edec23; the control is right.
- Cause: the rank's parent and its session's leader were outside its pid namespace.
- Fix: [a waiting process](../a-moved-ranks-numbers.md#pids) there has the first keeper's pid, and leads the session.
- Kept closed by: `tests/hosts/numbers.rs`
