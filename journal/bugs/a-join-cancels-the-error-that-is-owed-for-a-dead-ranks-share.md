# A join cancels the error that is owed for a dead rank's share

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-join-cancels-the-error-that-is-owed-for-a-dead-ranks-share`
- Rank: 2 (model-labelled)
- Group: owed-failure
- Found by: a tester (a model)
- Promise: If the dead are dropped at a barrier that may lie inside a step, and some survivor has had no other error, the next collective call on the world fails.
- Shows: A program does not read its barriers' codes, and adds up each step's cells at the start of the next. A rank dies in a first inner loop, and another joins before the sum. The sum succeeds with 900 for 1200, and the job gives 0. With no join it fails, as it should.
- Cause: `owes_failure` belongs to one `Communicator`, and `Membership::set_world` in mpi/src/elastic/mod.rs does not pass it on (read). A leave replaces the world in the same way. Joiners would have to owe the failure too, or the resize wait for it.
- Repeats: 3 of 3 at 40c9f99f; the control is right.
- Fix: While the failure is owed, each rank passes over the first barrier that suits the join. So the survivors have a whole step in which to take it.
- Not built: Joiners that owe it too would miss the broadcast that tells them the step. A join that waited without limit would never come to a program whose only collective calls are barriers. So a join still cancels the failure if the program makes no collective call for a whole step.
