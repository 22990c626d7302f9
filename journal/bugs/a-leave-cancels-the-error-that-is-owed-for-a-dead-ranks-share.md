# A leave cancels the error that is owed for a dead rank's share

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leave-cancels-the-error-that-is-owed-for-a-dead-ranks-share`
- Rank: 2 (model-labelled)
- Group: owed-failure
- Found by: a tester (a model), who read it beside [the same for a join](a-join-cancels-the-error-that-is-owed-for-a-dead-ranks-share.md)
- Promise: If the dead are dropped at a barrier that may lie inside a step, and some survivor has had no other error, the next collective call on the world fails.
- Shows: The sum after the leave succeeds with 600 for 1200, and the job gives 0.
- Cause: The failure was owed by the old world's communicator.
- Fix: A world that has no new member takes the debt over.
