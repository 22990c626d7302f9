# Replacing a finished input bars its reader from its first node

- Status: open
- Test: `tests/bugs/moves/replacing-a-finished-input-bars-its-reader-from-its-first-node`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A job shrinks with no change to how it is used, and a staged input is free once the rank has closed it.
- Shows: A moved rank reads and closes a file in `$TMPDIR`, and a script then overwrites it. If the job may use no other node at home, `shrink` is refused, and the loss of the cloud's nodes stops and keeps the job.
- Cause: The rank's image seems still to carry its old copy, which cannot be placed where the script's file is. This was not traced in the code.
- Repeats: 2 of 2 at 6177c290; the control is right.
