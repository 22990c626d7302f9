# An elastic job succeeds though every rank that `run` started was killed, if a disconnected child lives

- Status: fixed
- Test: `tests/bugs/mpi/elastic/an-elastic-job-succeeds-with-its-whole-world-dead-if-a-child-lives`
- Rank: 2 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Promise: An elastic job fails if no rank is left to go on without the dead.
- Shows: Both ranks of the model are killed. A helper that they had spawned and disconnected finishes, and the job gives 0. Without the helper it gives 137.
- Cause: `bury` in membership/src/event.rs and `Finding::WentOn` take a member of any world for a survivor (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.
- Fix: After a death in the first world, only that world's ranks report `WentOn`.
