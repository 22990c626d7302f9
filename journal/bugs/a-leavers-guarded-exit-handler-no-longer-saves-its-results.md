# A leaver's exit handler that asks MPI_Finalized first is cut short, and its results are lost

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leavers-guarded-exit-handler-no-longer-saves-its-results`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use (the usual guard `MPI_Finalized(&f); if (!f) { collective clean-up }` in an exit handler or static destructor)
- Regression: yes
- Promise: E9 ("with its `atexit` handlers run and its files flushed"). The old manual's `elastic.md` now says that a handler ends at a call that needs a message, which is a weaker promise.
- Shows: two leavers' handlers free a window if MPI is not finalised, and then write the rank's results. Neither file is written, and `run` exits with 0, with one line on standard error for each. The release answered `MPI_Finalized` with 1, so the guard skipped the call and both files were written. `MPI_Barrier`, `MPI_Reduce`, `MPI_Comm_split` and `MPI_Comm_disconnect` in the guard do the same.
- Repeats: 3 of 3; the control (no window) is right in 3 of 3, and so is the release with the trigger.
- The tester's cause: crates/library/mpi/src/ending.rs (read). A leaver now counts as not finalised while its handlers run, and `fail` calls `exit(0)` at the first collective call, which drops the rest of that handler.
- The tester's idea for a fix: in the leaving thread, let calls that only synchronise or release (`MPI_Barrier`, `MPI_Win_free`, `MPI_Comm_disconnect`) succeed locally, as `MPI_File_close` does. Also answer `MPI_Finalized` with 1 there, while local calls still work, so that guarded code skips the rest. A clean-up that is still cut short should not leave the job's status at 0.
- Found by: the tester of the first fixes (a model)

## The fix

`MPI_Finalized` is true in a leaver, as in the release, while calls that need no message still work. It is false in the delete functions on `MPI_COMM_SELF`, as MPI promises.
Cost: what a handler does only inside the guard is skipped, even MPI-IO on `MPI_COMM_SELF`, as in the release.

Two of the tester's ideas were not taken. A barrier that succeeds alone would let a handler remove files that others still use. A status other than 0 would fail every job whose handler has an unguarded
`MPI_Barrier` before `MPI_Finalize`. So an unguarded handler still ends at such a call, with a line on standard error.
