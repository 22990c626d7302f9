# The segments of a shared window with `alloc_shared_noncontig` are not aligned, so vector stores crash

- Status: fixed
- Test: `tests/bugs/mpi/calls/a-shared-windows-separate-segments-are-not-aligned`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: The old manual's `mpi-support.md`: all of MPI 4.0. Its default alignment and `mpi_minimum_memory_alignment` apply to each rank's segment of such a window.
- Shows: two ranks ask for 1,001 doubles each, aligned to 64 bytes. Rank 1's segment starts at an odd multiple of 8, and its first aligned store gets `SIGSEGV`. Stock MPICH runs the same binary.
- Cause: `Memory::share` in crates/library/mpi/src/window/memory.rs sees no hints, and always puts the segments end to end. Read.
- Repeats: 3 of 3 at 94d73697; the control (1,000 doubles) is right.

## The fix

- Cause: as the tester read.
- Fix: with `alloc_shared_noncontig`, each segment starts on a page.
