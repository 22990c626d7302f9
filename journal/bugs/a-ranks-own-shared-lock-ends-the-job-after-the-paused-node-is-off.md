# A rank's own shared lock ends the job after the paused node is off

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-ranks-own-shared-lock-ends-the-job-after-the-paused-node-is-off`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (a home node is paused, and then switched off), and a rank that makes its shared lock exclusive without waiting
- Promise: a job that is rolled back ends as an undisturbed run would
- Shows: the job ends with "a rank would be refused the lock", and the advice to switch off a node that is off. The call would have succeeded.
- Cause: a regression from [the fix for a paused reader](a-paused-readers-lock-fails-the-replays-writer.md). Any lock on the file counted as the lost node's: the rank's own, another rank's or another job's.
- Found by: a review tester (a model), whose script was lost. A fixer (a model) wrote this one from the title.

## The fix

Each keeper or console that writes claims [also locks a file of its own](../locks-of-lost-nodes.md#claims). A shared lock counts as a lost node's only while that one is held too.

Leaving out only the caller's own lock was not taken, since a second reader would have ended the job in the same way. The cost is one file and one lock in the journal for each rank that locks files after a snapshot.
