# Replacing a finished input bars its reader from its first node

- Status: fixed
- Test: `tests/bugs/moves/replacing-a-finished-input-bars-its-reader-from-its-first-node`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A job shrinks with no change to how it is used, and a staged input is free once the rank has closed it.
- Shows: A moved rank reads and closes a file in `$TMPDIR`, and a script then overwrites it. If the job may use no other node at home, `shrink` is refused, and the loss of the cloud's nodes stops and keeps the job.
- Cause: The rank's image still carries its old copy, and a restore failed if another process's file had the name.
- Repeats: 2 of 2 at 6177c290; the control is right.

## The fix

On the rank's first node, a restore leaves the script's file in place. It does so only for an input that the rank took from that directory, has neither open nor mapped, and that no rank has touched there.
The agent lists the first node's directories in the rank's ledger for that.

Doing so on any node would show a rank a stranger's file. Doing so for an open input would let the rank [read on in the new file](a-rollback-reads-on-in-a-staged-input-that-was-replaced.md), so that still stops and keeps the job.
An input with several hard links is not covered either.
