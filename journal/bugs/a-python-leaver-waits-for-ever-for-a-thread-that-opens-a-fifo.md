# A Python leaver waits for ever for a thread that opens a FIFO

- Status: fixed
- Test: `tests/bugs/clients/a-python-leaver-waits-for-ever-for-a-thread-that-opens-a-fifo`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model), in an unreleased fix
- Promise: A leaver runs its clean-up, writes its files out and exits with 0.
- Shows: The leaver never exits.
- Cause: Any `open` counted as a call that a cut holds up, and that wait has no limit.
- Fix: A thread that opens a FIFO is idle. The path is read from its memory.
