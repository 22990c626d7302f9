# `run` says nothing when the job ends during a replay

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/run-says-nothing-when-the-job-ends-during-a-replay`
- Shows: `run` tells the user to wait until a replay has caught up. If the job ends first, it never says that the wait is over.

## The fix

Since d4636c47 it says so when the job ends.
