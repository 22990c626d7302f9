# A moved rank's idle mapped input makes each message wait for home

- Status: fixed
- Test: `tests/bugs/files/served/a-moved-ranks-idle-mapped-input-makes-each-message-wait-for-home`
- Rank: 2 (model-labelled)
- Kind: a lasting slowdown of 50 times in plain use, and a stall in a cut
- Takes: ranks that map a read-only input at its exact size, and a move that leaves one of them at home, so that the file gets no lease. They need never touch the mapping again
- Promise: messages within a cloud do not cross the wide area. The old manual's `files.md` now names this cost under its limits, but it meets nearly every mapped input in a burst
- Shows: at 40 ms, `MPI_Allreduce` between two nodes of one cloud falls from about 600 a second to 11, and stops during a cut from home. On e5adb7ec it stays at 600, through the cut too. It mostly shows with no rank left at home too: see `a-mapped-input-never-gets-a-lease-after-its-ranks-have-left-home`
- Repeats: 4 of 4; the control, a size of whole pages, passes
- The tester's cause: a restored mapping is announced with its length in whole pages, and `covering_stat` (70fe10a3) no longer rounds the size up. So each refresh asks home for the size (read; the control agrees)
- The tester's idea for a fix: the lost store needs a writable file. Round the size up as before unless the file is open for writing on this node
- Regression: yes, from 70fe10a3: e5adb7ec and 3256a696 are right
- Found by: a review tester (a model)

## The fix

As the tester proposed. The lead had counted on a lease to spare such a file, and [it often gets none](a-mapped-input-never-gets-a-lease-after-its-ranks-have-left-home.md).
The tester's script measured a rate. This one requires that the exchanges go on in a cut. A file that is open for writing still pays.

## The script raced a snapshot

It began to fail when ranks with many libraries got faster to survey. The snapshot that follows a move stops the ranks for 0.2 s, and that moment went from 0.44 s after the move to straight after it, where the script cut the link.
A stopped rank asks home about its files, so it stays stopped until the cut heals, in the released code too. That costs only time, and is left. The script now waits for that snapshot. The first suspects, the read set and the leases, had no part.
