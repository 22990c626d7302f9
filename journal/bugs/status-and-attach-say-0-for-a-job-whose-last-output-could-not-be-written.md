# `status` and `attach` say 0 for a job whose last output could not be written

- Status: fixed
- Test: `tests/bugs/operations/jobs/status-and-attach-say-0-for-a-job-whose-last-output-could-not-be-written`
- Rank: 1 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Kind: false success
- Trigger: ordinary fault
- Promise: It exits 1 for a skipped `MPI_Finalize`, unprotected lost node, failed write or output, or unserved path.
- Shows: The result is lost to a full disk, and `run` gives 1. `attach` gives 0, and `status` shows `ended (0)`.
- The tester's cause: console/src/supervise.rs:72 prints held and unfinished lines only after the job is closed. membership/src/coordinator/consoles.rs:44 then ignores the failure. A marker in a held stream is never logged either (read).
- The tester's remedy: Log both as `Event::Fail`, which a closed job takes, before `run` exits.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. `run` logs a failed or spoilt stream before it exits. An `attach` that is already waiting for a job in the foreground may still return before that. See [Closing a job](../closing-a-job.md).
