# A spawn that a parent's death makes fail still starts its children, and the job then never ends

- Status: fixed
- Test: `tests/bugs/mpi/spawn/a-spawn-that-fails-at-a-death-leaves-its-children-running`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: an ordinary fault
- Promise: I7, E12
- Shows: in an elastic job, three parents in a cloud call `MPI_Comm_spawn` within a round trip of rank 2's death. Expected a child and a communicator, or neither. Got an error on all parents and a running child. The child's receive from the dead parent never fails, so the job outlives its first world for ever.
- Repeats: 3 of 3; the control (the spawn comes 3 s after the death) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/construct.rs:254-280 (read; `epochs` shows the failure and then the spawn). The root asks before it has heard of the death, and the request is taken up after the failure epoch, so nothing aborts it. The root meets the children, and only then does its broadcast fail. The children began after the death, so they never learn of it.
- The tester's idea for a fix: refuse a spawn whose request is from before a failure epoch that touches its parents; and have `link` mark a communicator as broken if its map has no seat for one of the members.
- Found by: the elastic tester (a model)

## The fix

The root looks at its group again after the spawn, and sends the children its error in place of an introduction. They then end inside `MPI_Init`, with a line on standard error.
If the death comes after the introduction, the children have a parent communicator that has lost a member: `link` marks whoever has no seat in the agreed epoch.
