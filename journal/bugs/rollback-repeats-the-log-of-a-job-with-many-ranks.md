# In a job of many ranks, a rollback prints rank 0's log again and says that it differed

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-repeats-the-log-of-a-job-with-many-ranks`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (a lost node, in a job whose ranks have each printed a greeting)
- Promise: R15, R1. The old manual's `undo.md` says that "the ranks share 16 million hashes"; this job has 100,256 lines in all.
- Shows: 256 ranks greet, and rank 0 logs 100,000 lines to standard error after the snapshot. Expected each line once. 34,464 identical lines come twice, after "ranks wrote some lines differently". At the brief's 2,000 ranks that begins at 8,388 lines since the snapshot, which may be an hour old.
- Repeats: 3 of 3; the control (no greetings) is right 3 of 3.
- The tester's cause: crates/tools/cli/src/run/output.rs:76 (read; 100,000 - 2^24 / 256 is exactly 34,464). The hashes are not shared but divided equally among all members that ever wrote to the stream, even departed ones.
- The tester's idea for a fix: keep one total, and trim the longest list only when that is passed. Skip a line that has no hash, and say once that it was not compared.
- Found by: the stress tester (a model)

## The fix

- Cause: the hashes were divided equally among all members that had ever written.
- Fix: a stream has one total, of 8 million, and the longest list gives way when that is passed. A line with no hash is skipped by count, and a note at the end says how many were.
- Other tests: the unit test of `run/output/replay.rs`, which passes the total.
