# A Python leaver never runs a global object's `__del__`

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leaver-never-runs-a-global-objects-del`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a fixer (a model)
- Promise: A leave that is done has left no unwritten file.
- Shows: An object writes its records in `__del__`. The leaver's file is empty, and the job gives 0.
- Cause: A leaver's interpreter is never finalised, and crates/library/mpi-abi/src/leaving/clean_up.py knew only objects that have `close`.
- Fix: Before it closes the streams, the leaver runs each `__del__` of the program's own once. It runs an installed package's for the globals of the main module.
- Not built: running every package's. Those may free what a daemon thread still uses.
- Left: an object that the leaver closes does not get its `__del__` too, since that mostly calls `close` again.
