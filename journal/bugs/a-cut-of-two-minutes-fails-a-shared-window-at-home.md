# A cloud's cut of two minutes fails a shared window between two ranks at home

- Status: fixed
- Test: `tests/bugs/mpi/network/a-cut-of-two-minutes-fails-a-shared-window-at-home`
- Rank: 3 (model-labelled)
- Group: clocks
- Found by: a tester (a model)
- Kind: crash
- Trigger: unusual
- Promise: A cut-off domain, or one without relays, is awaited without limit and loses no node; `cancel --force` closes the job without it. Once any fault ends, the job goes on and can be resized. A first shared window after parting reunites its ranks, or fails within two minutes; other first sharing stops the job; pid locks hold.
- Shows: The ranks' reunion is a resize, which the cut refuses. After 120 s `MPI_Win_allocate_shared` fails and the job aborts; after a shorter cut it succeeds.
- The tester's cause: library/mpi/src/window/reunion.rs:32 counts polls whatever the reason for the wait.
- The tester's remedy: Count no time in a cut or without a leader; fail only on a lasting refusal.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2
- Cause: as the tester said
- Fix: a poll does not count if any of the ranks sees one of the job's domains cut off
- See also: [the design](../limits-that-count-no-cut.md)
