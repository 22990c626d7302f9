# Record locks leave a claim each, and stall the rank and its rollback

- Status: fixed
- Test: `tests/bugs/recovery/undo/record-locks-leave-a-claim-each-and-stall-rank-and-rollback`
- Rank: 2 (model-labelled)
- Kind: stalls of up to minutes; tens of thousands of inodes in the job's directory
- Takes: a rank that locks and unlocks many different records of a file, in a job with a snapshot. The rank's stall takes no fault
- Promise: R7, E17 (no time is promised for the rollback itself)
- Shows: 20,000 released locks leave 7,830 to 19,648 claims, and the rollback takes 4.5 to 22.8 s instead of 0.2 s. In one run of 8 such batches there were 80,000 claims, each batch took 2 s (0.05 s in 3256a696), one took 121 s, and the rollback 89 s. The disk was shared with other testers
- Repeats: 3 of 3; the control passes
- The tester's cause: since db948fdc a claim is keyed by its bytes, so each range makes a link on the shared disk. `review` removes them while it holds the mutex that each lock call needs, and then sleeps 100 times as long, so more pile up
- The tester's idea for a fix: keep at most a few claims for a file, and widen them to their hull; remove records outside the mutex
- Regression: yes: 3256a696 and 0d7cfcdc roll back in 0.3 s
- Found by: the review tester of locks, feeds and scratch (a model)

## The fix

The cause was as read. Once a writer has 64 claims, one for the whole file stands for each further record lock that is asked for, until a review has claimed those that are held.

The cost: if the node is paused just then, the rollback [also waits](a-rollback-waits-for-another-processs-lock-on-another-record.md) for another process's exclusive lock on other records of that file. Locks that are held at once still have a claim each.
