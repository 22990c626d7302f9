# A file's writer takes its flock while a parted neighbour holds a shared one

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a shared flock beside its writer's exclusive one"
- Rank: 2 (model-labelled)
- Kind: Wrong answer: a shared and an exclusive holder
- Takes: One rank makes a lock file in $TMPDIR and moves. Its neighbour opens that read-only and takes `LOCK_SH`
- Promise: The old manual's `moving.md`: "A `flock` on a temporary file or directory holds among all its copies"
- Shows: The maker gets `LOCK_EX | LOCK_NB` meanwhile. Status 0
- Repeats: 3 of 3 on 77174377. The control passes
- The tester's cause: Read from the code, not proved. Only `Interest::Lock(Hold::Exclusive)` sets `Mark::Locked` in testimony.rs, so the writer still `is_alone`
- The tester's idea for a fix: Set the mark for a shared lock too, where the file has a writer
- Regression: No. It fails on e5adb7ec and the last landed code too
- Found by: a review tester (a model)

## Why it stayed open

No fix was tried. By reading, the tester's idea would work, but the mark is never cleared. Once a neighbour had read an HDF5 file, each later open by its writer would wait through a cut.
No tester had time for such a change.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
