# A leaver's thread leaves a hole at a shared pointer

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leavers-thread-leaves-a-hole-at-a-shared-pointer`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A file's shared pointer and atomic mode outlive their keeper's leave, and whoever uses them waits while it is decided.
- Shows: Threads write at an atomic file's shared pointer while their ranks leave together with its keeper. Some writes fail, the file may have zeros between its records, and the job gives 0.
- Cause: A write takes the keeper's lock once to move the pointer, and again to write in atomic mode. Its rank can leave between the two, since `hand_over` in crates/library/mpi/src/file/keeper.rs waits only for one hold (inferred, and not proved).
- Repeats: 2 of 2 at f3a74ff7, one of them with holes; the control is right. It shows in a build from before 873ba8b0 too.
- Fix: A leaver lets its threads end the transfers that they have begun at shared pointers, and holds new ones until the leave is decided. All leavers do so before any keeper takes its own lock, which those transfers may need.
- Not built: One hold of the lock for both parts. That would leave out files that are not atomic, and a leaver whose keeper stays.
