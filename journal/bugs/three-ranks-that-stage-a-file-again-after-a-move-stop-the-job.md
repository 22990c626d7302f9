# Three ranks that stage a file again after a move stop the job

- Status: fixed
- Test: `tests/moves/sharing.txt`, "all stage one input again"
- Rank: 1 (model-labelled)
- Kind: The job is stopped
- Takes: Plain use: three home nodes with a shared $TMPDIR, `cp table $TMPDIR` by each rank before and after a move of any rank but 0. `(flock 9) 9>lock` does it too (WAY=lock)
- Promise: The old manual's `moving.md`: "Such ranks may all stage a file there under one name"
- Shows: Status 137, "a moved rank is stopped: it used .../table". With two ranks, as in the tests, it passes
- Repeats: 3 of 3 on 77174377. The control passes
- The tester's cause: Read from the code, not proved. Rank 0 and the mover each overwrite their fork as their own, so the name is never twinned. Rank 2 now hears of the mover through the notice that `Journal::fork` posts. `begins_twinning` declines since `is_written_here`, so the other copy stops it
- The tester's idea for a fix: Twin a forked name at its first overwrite, or in `begins_twinning`. Test with three ranks
- Regression: Yes. It passes on e5adb7ec and the last landed code (0bdefb1b, by reading)
- Found by: a review tester (a model)

## The fix

Forks were [undone](parted-neighbours-that-both-change-a-staged-file-each-read-their-own.md#why-it-stayed-open). To twin them would have been a new mechanism, which no tester had time for.

- Cost: that bug is open again, and so is [this one](a-shared-scratch-file-that-two-ranks-wrote-before-a-move-silently-comes-apart.md).

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
