# A thread with a small stack dies when it opens a file

- Status: fixed
- Test: `tests/bugs/migration/processes/open-overflows-a-small-threads-stack`
- Rank: 3 (model-labelled)
- Group: `single`
- Found by: a tester (a model)
- Promise: An unmodified program runs as it does under another MPI.
- Shows: In a debug build, `open("./input")` on 28 KiB of stack gives `SIGSEGV`. Before links were noted 24 KiB were enough, though 20 were not. An optimised build was not tried.
- Cause: `note_links` and its callees hold several paths of a page each on the caller's stack.
- Fix: Each report of a name holds one path. Links are resolved in place, and a record reaches the ledger by `writev`. The script now gives 16 KiB, the C library's least, and also makes, links and renames temporary files.
- Not built: A stack of the library's own. Signals would have to be blocked on it, also while a lookup waits for home.
- Repeats: 3 of 3 at 47ae5043; the control is right.
