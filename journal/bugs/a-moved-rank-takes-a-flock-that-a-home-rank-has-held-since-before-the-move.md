# A moved rank takes a flock that a home rank has held since before the move

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a flock that a rank of another node has held since before the move"
- Rank: 2 (model-labelled)
- Kind: Wrong answer: two holders of an exclusive lock
- Takes: A shared $TMPDIR, a lock file that both keep open, and a move of rank 0 while rank 1 holds the lock
- Promise: The old manual's `moving.md`: "A `flock` on a temporary file or directory holds among all its copies"
- Shows: `LOCK_EX | LOCK_NB` succeeds in the cloud while home holds the lock. Status 0
- Repeats: 3 of 3 on 77174377. The control passes
- The tester's cause: Read from the code, not proved. `Journal::fork` marks a file only if its record names another member than the mover. Otherwise the mover `is_alone` in `before_flock`, and only a lock taken after the move sets `Mark::Locked`. With the roles swapped it passed 100 of 100
- The tester's idea for a fix: Mark a file as soon as a second rank is known to have opened it for writing, whichever of them moves
- Regression: No. It fails on e5adb7ec and the last landed code too
- Found by: a review tester (a model)

## Why it stayed open

No fix was tried. It is a case of [a file that two ranks wrote before a move](a-shared-scratch-file-that-two-ranks-wrote-before-a-move-silently-comes-apart.md). Since that fix was undone, it does not matter which of them moves.
To ask about every file that a mover has brought would make a rank's private HDF5 file wait for home at each open.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
