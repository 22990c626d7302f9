# A move parts two ranks that talk through a named pipe in $TMPDIR, and the job hangs

- Status: fixed
- Test: `tests/bugs/migration/open-files/ranks-that-share-a-named-pipe-are-parted-and-hang`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (neighbours open, use and close a named pipe at each step; one of them moves between two steps)
- Promise: V2; the old manual's `moving.md` refuses a rank that "shares a temporary file with another rank", and counts named pipes among those
- Shows: the move should be refused, or the job stop with the cause. It says done, each rank then waits in `open` on a pipe of its own, and nothing is reported.
- Repeats: 3 of 3 runs; the control 0 of 3
- The tester's cause: crates/library/checkpoint/src/temporary/saved.rs:214 (`files`) gives the survey only regular files, so crates/daemons/agent/src/job/copying/ties.rs:101 sees no tie, though both ledgers list the pipe (read).
- The tester's idea for a fix: list named pipes too. A directory that both ranks make and remove files in, and a link that one of them changes, make no tie either.
- Found by: the moves tester (a model)

## The fix

- Cause: As the tester read it.
- Fix: Named pipes and links tie ranks as regular files do.
- Cost: None.
