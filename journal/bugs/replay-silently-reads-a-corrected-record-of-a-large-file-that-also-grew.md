# A replay reads a corrected record of a large file that has also grown

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `open`, `appended`
- Rank: 1 (model-labelled)
- Kind: wrong answer with status 0
- Takes: forcing over 1 MiB that a rank keeps open, a feed that corrects one record and appends another, and a lost node at any time before the next snapshot
- Promise: R1, R13; the old manual's `undo.md` (Inputs): a change in place stops a rollback
- Shows: the results have `analysis62` where the job had read `forecast62`. The only warning says that another process "has added to" the file
- Repeats: 2 of 2, once with PAUSE=20; the control passes
- The tester's cause: `Sample::change_to` calls it growth if 16 pieces of 4 KiB are equal (89c3f05e). Growth is no obstacle, so no new snapshot follows either
- The tester's idea for a fix: ask for a new snapshot at growth, and call it growth only if all old bytes are known to be equal; or note the hashes of the blocks that ranks have read
- Regression: from 0d7cfcdc, which stops with the cause. 3256a696 is wrong too
- Found by: the review tester of locks, feeds and scratch (a model)

## The fix

The cause was as read, and the pieces are gone. A file has only grown if the hash of all its old bytes is the same. Of a node's readable files over 1 MiB, the smallest are hashed, up to 64 MiB in all. Growth of any other counts as a change: a new snapshot follows, and a rollback before that stops with the name.

Other test: `a_large_open_file_may_only_grow`.

The costs: the console reads up to 64 MiB more for each node at each snapshot. A job whose feed appends every few seconds to a larger open file does not outlive a lost node. Hashing everything would take gigabytes at each snapshot.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's changes, so a new snapshot follows, and a rollback before that stops with the name. No replay begins.
