# A segment's count of attachments includes a snapshot's

- Status: fixed
- Test: `tests/bugs/migration/processes/a-segments-count-of-attachments-has-a-snapshots`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: a program that acts on `shm_nattch` just after a snapshot or a move, as when it waits for its neighbours or lets the last one clean up
- Promise: a snapshot or a move changes nothing that a rank sees
- Shows: the count is one too high.
- Cause: the carrier attaches the segment to read it, and lets go after its verdict. A neighbour can have its own verdict sooner.
- Found by: a tester (a model), whose ranks called `IPC_STAT` in a loop

## The fix

`IPC_STAT` waits while the object's [history](../what-a-copy-would-lose.md#system-v) says that a living carrier has it.
To subtract one instead would be wrong between the carrier's detachment and its report.
