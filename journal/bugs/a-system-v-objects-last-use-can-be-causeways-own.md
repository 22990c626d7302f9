# A System V object's last use can be a snapshot's or a move's

- Status: open
- Test: `tests/bugs/moves/a-system-v-objects-last-use-can-be-causeways-own`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: a program that acts on a segment's last user, or on an object's times
- Promise: a snapshot or a move changes nothing that a rank sees
- Shows: after a snapshot, a segment's last user is the rank that made it. After a move it is 0 once a neighbour has attached or detached it. A rank that first uses a set after a move sees the move's times.
- Cause: a snapshot attaches the segment to read it. Moved neighbours are in separate pid namespaces. Only the processes that bring an object along [learn its old times](../what-a-copy-would-lose.md#system-v).
- Found by: a fixer and a tester (models)

## Why it is open

`IPC_STAT` does not say which field is wanted, and most callers want a size, a count of attachments, or whether a set has had an operation. Those are right. A stop was built, and lost the jobs of such programs.

It is not impossible. A table that the host's ranks share, and that each `shmat`, `shmdt`, `fork` and exit writes, would hold the true values. That was not built.
