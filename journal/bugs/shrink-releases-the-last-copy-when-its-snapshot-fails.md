# A `shrink` whose snapshot fails releases the last copy of the safe one

- Status: fixed
- Test: `tests/bugs/recovery/kept/shrink-releases-the-last-copy-when-its-snapshot-fails`
- Rank: 1 (model-labelled)
- Group: last-copy
- Found by: a model that read the manual, and shown by a fixer (a model)
- Promise: A failed snapshot leaves the earlier one.
- Shows: `shrink` says "done" and calls the cloud's nodes free. The job then has no snapshot, and the next loss ends it.
- Cause: A resize struck the released nodes from the holders whether or not a new snapshot was safe.
- Fix: The job [holds the nodes with last copies](../last-copies-and-rentals.md#last-copies), and the command does not call them free. The script is wrong at 953f10fe.

A job that never had a snapshot can still be resized, and `run` warns that it has none. See [the reasons](../caveats.md#a-resize-whose-snapshot-failed).
