# One job's rollback cuts another job's result out of a log that both append to

- Status: fixed
- Test: `tests/bugs/recovery/undo/one-jobs-rollback-cuts-another-jobs-line-out-of-a-shared-log`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: Standard output is cut back only if nothing else has written the file since the snapshot. Other processes' changes stay.
- The tester's cause: `OutputFile::cut_back` (crates/tools/cli/src/run/output/file.rs) takes a file for untouched if its size is the one at the mark plus what this `run` wrote. Another `run`'s own cut and replay keep that sum true, but change the order of the bytes.
- The tester's idea for a fix: Keep a hash of what was written since each mark, and compare it while the bytes are set aside. Or check at each write that the file ends where this `run` left it.
Two jobs run with `>>log`. Job b prints a result, and job a takes a snapshot. Job b rolls back and cuts its result off, a prints a line, and b prints its result again.
When a rolls back, it cuts the end of b's line instead of its own. Both exit with 0, and the log has `a has 7` and `the result of job a has 7`, in place of `the result of job b is 42`.
It takes two losses, and b must be just as far as before at the second, which is likely for a job that prints seldom.
It showed in 3 of 3 runs, and the control is right. **It is a regression:** the build before (f683c38) and the last release are right.

## The fix

The cause was as read. Before each write `run` checks that the file ends where it left it, and forgets each snapshot's size for which that is not so. The rollback then matches lines, as on a pipe. A job that has written after another's lines thereby stops that one from cutting too, so no two can cut across each other.

It costs two calls for each write to standard output while the job has a snapshot. A hash of the bytes would need no calls, but could be compared only by reading a file that may be open for writing alone.
