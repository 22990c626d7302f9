# A file's writer takes its flock while a parted neighbour holds a shared one

- Status: open
- Test: `tests/bugs/moves/a-files-writer-takes-its-flock-while-a-parted-neighbour-holds-a-shared-one`
- Rank: 2 (model-labelled)
- Kind: Wrong answer: a shared and an exclusive holder
- Takes: One rank makes a lock file in $TMPDIR and moves. Its neighbour opens that read-only and takes `LOCK_SH`
- Promise: docs/moving.md: "A `flock` on a temporary file or directory holds among all its copies"
- Shows: The maker gets `LOCK_EX | LOCK_NB` meanwhile. Status 0
- Repeats: 3 of 3 on 77174377. The control passes
- The tester's cause: Read from the code, not proved. Only `Interest::Lock(Hold::Exclusive)` sets `Mark::Locked` in testimony.rs, so the writer still `is_alone`
- The tester's idea for a fix: Set the mark for a shared lock too, where the file has a writer
- Regression: No. It fails on e5adb7ec and the last landed code too
- Found by: a review tester (a model)

## Why it is open

No fix was tried. By reading, the tester's idea would work, but the mark is never cleared. Once a neighbour had read an HDF5 file, each later open by its writer would wait through a cut.
No tester had time for such a change.
