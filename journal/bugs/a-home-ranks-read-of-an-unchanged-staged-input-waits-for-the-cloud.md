# A home rank's read of an unchanged staged input waits for the cloud

- Status: fixed
- Test: `tests/bugs/files/temporary/a-home-ranks-read-of-an-unchanged-staged-input-waits-for-the-cloud`
- Rank: 2 (model-labelled)
- Kind: Far slower
- Takes: Plain use: neighbours that have parted each open a staged input once with O_RDWR, as Fortran does by default. $TMPDIR need not be shared. On a shared one, an input that all staged before the move does it too
- Promise: The old manual's `moving.md`: "A rank that is on its first node soon stops asking about a name that it keeps using". A later paragraph now states the cost
- Shows: 100 read-only opens at home take 10.7 s at 100 ms, against 13 ms on e5adb7ec. By the code each would also wait through a cut
- Repeats: 3 of 3 on 77174377. The control passes
- The tester's cause: Read from the code, not proved. `check_fork` asks all kin without a lease at every open, and the mark is never cleared
- The tester's idea for a fix: Lease the answer for read-only opens, and revoke it at an open for writing
- Regression: Yes, about 800 times slower. The last landed code takes 8 ms (0bdefb1b)
- Found by: a review tester (a model)

## The fix

Forks were [undone](parted-neighbours-that-both-change-a-staged-file-each-read-their-own.md#why-it-stayed-open). A lease on them would have been a new mechanism, which no tester had time for.
The tester's script timed 100 opens. It now has the home rank read while the cloud is cut off.

- Cost: that bug is open again, and so is [this one](a-shared-scratch-file-that-two-ranks-wrote-before-a-move-silently-comes-apart.md).
