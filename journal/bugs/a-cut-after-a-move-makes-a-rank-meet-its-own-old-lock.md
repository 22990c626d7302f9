# In a cut, a rank that has come home runs into its own old copy's file lock

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-cut-after-a-move-makes-a-rank-meet-its-own-old-lock`
- Rank: 2 (model-labelled)
- Group: clocks
- Found by: a tester (a model)
- Kind: crash
- Trigger: ordinary fault
- Promise: A moved job ends with the bits of an undisturbed run. A shared `flock` never lapses; if an HDF5 file changes in its exclusive lock's gap, the rank ends naming it. Once any fault ends, the job goes on and can be resized.
- Shows: East is cut off as a move home commits. The rank runs on, closes a file that it had read, and locks it for writing, as HDF5 does: `EAGAIN`, though no other process uses it. It aborts.
- The tester's cause: checkpoint/src/descriptors/locks.rs:357 waits only 5 s for the other copy's lock, which the console keeps until the cut heals.
- The tester's remedy: Have the console drop a dead copy's locks at the verdict, or wait without limit.
- Repeats at 953f10fe: 4 of 4; control right 2 of 2
- Cause: as the tester said
- Fix: the copy that lives locks a byte that says so, and home then drops the other's locks
- See also: [the design](../limits-that-count-no-cut.md)
