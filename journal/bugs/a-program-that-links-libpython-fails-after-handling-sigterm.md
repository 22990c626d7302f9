# A program that only links `libpython` fails after it has handled `SIGTERM`

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-program-that-links-libpython-fails-after-handling-sigterm`
- Rank: 2 (model-labelled)
- Group: closing
- Found by: a tester (a model), in an unreleased fix
- Promise: A rank that returns from its handler and finishes succeeds.
- Shows: The job gives 143.
- Cause: Any process with Python's symbols counted as having Python's handler.
- Fix: Only one whose interpreter runs at `MPI_Init` does.
