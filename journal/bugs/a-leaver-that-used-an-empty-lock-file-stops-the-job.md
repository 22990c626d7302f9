# A leaver that used an empty lock file stops the job

- Status: fixed
- Test: `tests/bugs/files/temporary/a-leaver-that-used-an-empty-lock-file-stops-the-job`
- Rank: 2 (model-labelled)
- Kind: The job is stopped
- Takes: An elastic job, a shared $TMPDIR, and a moved rank that runs `(flock 9) 9>lock` and leaves. Or one that stages the same input as the others (WAY=stage)
- Promise: The old manual's `moving.md`: ranks may all stage a file, and `flock` holds among its copies. The manual now allows a stop after a leaver has replaced a copy, but no bytes differ here
- Shows: Rank 0 is stopped at `flock lock true`, or at a read of its equal copy. Status 137
- Repeats: 3 of 3 on 77174377. The control passes
- The tester's cause: Read from the code, not proved. `check_leavers` counts every truncation or write-only open as a change, and never compares bytes
- The tester's idea for a fix: Compare the copies, or note a digest, as the rank leaves
- Regression: Yes. Both ways pass on e5adb7ec, and the first was also tried and passes on the last landed code (9e196426)
- Found by: a review tester (a model)

## The fix

The tester's cause was right, and the check was narrowed (crates/state/temporary/src/guard/leavers.rs). An `open` counts as a change only if it is for writing only,
neither empties the file nor makes it exclusively, and some copy has bytes. So [a lost append](a-moved-ranks-append-to-a-shared-scratch-file-is-lost-when-it-leaves-the-job.md) still stops the job.

- Cost: [a leaver's rewrite with other bytes](a-moved-ranks-rewrite-of-a-shared-scratch-file-is-lost-when-it-leaves-the-job.md) is missed, as it was before 9e196426.
