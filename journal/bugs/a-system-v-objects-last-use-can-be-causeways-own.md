# A System V object's last use can be a snapshot's or a move's

- Status: fixed
- Test: `tests/bugs/migration/processes/a-system-v-objects-last-use-can-be-causeways-own`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: a program that acts on a segment's last user, or on an object's times
- Promise: a snapshot or a move changes nothing that a rank sees
- Shows: after a snapshot, a segment's last user is the rank that made it. After a move it is 0 once a neighbour has attached or detached it. A rank that first uses a set after a move sees the move's times.
- Cause: a snapshot attaches the segment to read it. Moved neighbours are in separate pid namespaces. Only the processes that bring an object along [learn its old times](../what-a-copy-would-lose.md#system-v).
- Found by: a fixer and a tester (models)

## The fix

The keepers of a node [keep a history](../what-a-copy-would-lose.md#system-v) of each object that a snapshot or a move has touched, and `IPC_STAT` shows that.
[A moved neighbour's `fork` or exit](a-segments-last-user-is-0-after-a-moved-neighbours-fork.md) has a fix of its own.
