# A rollback waits for another process's lock on another record

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-waits-for-another-processs-lock-on-another-record`
- Rank: 3 (model-labelled)
- Kind: hang, with a warning that names a lock which the job never had
- Takes: a home rank that locks hundreds of records a second, one at a time; another process with a lasting lock on other bytes of that file; a lost node
- Promise: R1; the old manual's `undo.md` (Locks)
- Shows: the rollback waits for as long as the other process keeps its lock
- Repeats: 3 of 3; the control passes
- The tester's cause: `State::cover` (812dbbb0) claims the whole file past 64 claims, and `LeftLock::is_needed` waits for any lock in that range, also when the claimant has gone
- The tester's idea for a fix: mark a cover as inexact, and let it count only while its claimant is there
- Regression: yes, 3256a696 is right
- Found by: the clients and files tester (a model)

## The fix

The cause was as read. A claim that stands for others is now marked (`is_cover`), and counts only while its claimant still has its own lock. So a dead node's is withdrawn at once.

Not chosen: to treat it as a lock that was refused. The rollback would then not wait for a paused node that does hold a record.

The cost: while that node is paused, the rollback also waits if only the other process has a lock there, until the node is resumed or switched off.
