# A leave during a program's set-up takes a rank before it can hand its state over

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leave-in-the-set-up-takes-a-rank-without-its-hand-over`
- Rank: 1 (model-labelled)
- Group: steps
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: `causeway_pending` shows all ranks one change; if it is refused, `adopted` is 0 everywhere.
- Shows: A program that uses `causeway_pending` has one set-up barrier. The leaver exits there, and the mass is 200 of 300; `leave` and `run` give 0.
- The tester's cause: mpi/src/elastic/sites.rs:147 releases at the first visit to the first barrier. hand_over.rs:27 marks the program only at its first `causeway_pending`.
- The tester's remedy: Never release at a barrier that has not recurred, and let any call of causeway.h mark the program.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: no rank leaves at a barrier that has not come round again. `causeway_is_joiner` does not mark a program, since plain ones use it too.
