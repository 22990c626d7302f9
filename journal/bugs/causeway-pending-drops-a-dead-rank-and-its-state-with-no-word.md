# `causeway_pending` drops a dead rank with no error and no pending change, so a program with state sums wrongly and succeeds

- Status: fixed
- Test: `tests/bugs/mpi/elastic/causeway-pending-drops-a-dead-rank-and-its-state-with-no-word`
- Rank: 1 (model-labelled)
- Group: steps
- Found by: a tester (a model)
- Promise: `causeway_pending` shows all ranks a change, and `causeway_adopt` makes it. Collective calls on a communicator with a dead rank fail, and a program that is to survive needs `MPI_ERRORS_RETURN` or a handler.
- Shows: Under the default handler, rank 3 is killed while it computes. `causeway_pending` returns success and no change, yet the world has three ranks. Every later sum is 900 for 1200, and the job gives 0. Only standard error tells of the death.
- Cause: `show_pending` in mpi/src/elastic/hand_over.rs always lets the vote drop the dead, and has no way to say that it has (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.

## The fix

- Cause: as the tester read.
- Fix: the call keeps the dead until every survivor has had an error, and fails on all of them meanwhile. That is the vote's outcome, so a second death cannot part their answers.

At first any error counted, such as that of `MPI_File_delete` for an absent file, or a receive from another dead rank. The call then dropped a rank with no word, as `bystander.c` shows. Each survivor's errors must now account for all the dead.
