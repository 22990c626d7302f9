# After a rollback, a rank cannot move to the restarted node that still has its own scratch file

- Status: fixed
- Test: `tests/bugs/files/temporary/rank-cannot-return-to-a-restarted-node-that-has-its-scratch-file`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (a node restarts and keeps its scratch disk; the rank had written a temporary file before and after the snapshot)
- Promise: E17, V15; the old manual's `moving.md` says that a rollback takes back the job's changes "also on a lost node's disk once one of the job's ranks is to run there"
- Shows: the job rolls back and the node returns. The move to it is refused with "cannot put its temporary file .../work on the target: already in use". The file is the rank's own. If the lost node is at home, `shrink` should meet the same (not tried).
- Repeats: 3 of 3 runs; the control (no write after the snapshot) 0 of 3
- The tester's cause: crates/library/checkpoint/src/temporary/saved/restoring.rs, `is_ours` (read). Only the rollback's own restore may replace any version. A later move accepts just the stamps in the ledger, and the abandoned timeline left another.
- The tester's idea for a fix: when a node clears an abandoned timeline, also remove the files that its journal shows as placed or changed by the job, or let a move replace them.
- Found by: the clients tester (a model)

## The fix

- Cause: As the tester read it: the abandoned timeline left a version that no ledger lists.
- Fix: A rank that a rollback restores away from its written files notes their identities as abandoned. It may later replace or remove those files in any version.
- Cost: An outside edit of such a file is lost if the rank comes back.
