# A job cannot end or be cancelled while a process outside it holds a rank's output open

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-job-cannot-be-cancelled-while-another-process-holds-a-ranks-output`
- Rank: 3 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Kind: hang
- Trigger: unusual
- Promise: `run` exits only when every node has cleared or is lost; `cancel` exits 4 after 20 s.
- Shows: No rank is left, but `cancel` and `cancel --force` both give 4. `run` waits, the nodes stay held, and `status` says "ranks have not exited". A shared ssh connection could be that process (not tried).
- The tester's cause: keeper/src/process.rs:376 says `Finished` only once both pipes have ended, with no limit, even after `Kill`.
- The tester's remedy: Once no descendant is left, read what the pipes hold, and close them.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. Once no descendant is left, the keeper takes what the pipes hold and closes them. See [Closing a job](../closing-a-job.md).
