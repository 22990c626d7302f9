# `grow a,b` refuses a job if one of its machines does not come

- Status: fixed
- Test: `tests/bugs/operations/fleet/grow-of-several-jobs-refuses-one-whose-machines-did-not-all-come`
- Rank: 2 (model-labelled)
- Group: choosing
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: `grow` starts only nodes that it plans to use, and stops those unheld, even if interrupted. `shrink`, `move`, `join` and `leave` fix the placement; `grow a,b,c` divides by ranks and exits with the highest status.
- Shows: One of b's two machines comes. b is refused ("domain east has 1 such nodes, not 2"), that machine is stopped, and b gets no offer.
- The tester's cause: resize/src/start.rs:96-100 cuts the count down to a pool that includes a's nodes. sharing.rs:19 then plans without them (read).
- The tester's remedy: Use one definition of the nodes that a job may take, for counting, starting and planning.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: One function gives the nodes with which `grow` counts, starts and plans. It leaves out other jobs' nodes if enough run idle.
