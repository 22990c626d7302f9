# Standard input that comes after rank 0 has left is lost, and the job succeeds

- Status: fixed
- Test: `tests/bugs/mpi/elastic/input-that-comes-after-rank-0-has-left-is-lost`
- Rank: 2 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Promise: Standard input goes to the first rank. A leave is refused, and a death fails the job, so that no rank takes a part of the input for the whole.
- Shows: The input is an open pipe with nothing in it yet, so rank 0 may leave. The new rank 0 reads 0 of its 10 lines, nothing is said, and the job gives 0. If rank 0 is killed instead, the job rightly fails.
- Cause: participant.rs refuses the leave only once input has begun, and console/src/supervise.rs watches only for the reader's death (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.
- Fix: The console fails the job at any input once the first rank is out of the world, dead or not. Refusing the leave while the input is open would refuse it under every terminal and ssh session.
