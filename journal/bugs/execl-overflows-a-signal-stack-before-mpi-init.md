# `execl` overflows a signal stack before `MPI_Init`

- Status: fixed
- Test: `tests/bugs/mpi/calls/execl-overflows-a-signal-stack-before-mpi-init`
- Rank: 3 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Promise: A program that runs under MPICH runs unchanged.
- Shows: A handler on a signal stack of 8 KiB forks and calls `execl`, as a crash reporter does. The child is killed before its command runs. After `MPI_Init` the command runs.
- Cause: Since 73491eed `execl` goes through `with_environment` in crates/library/interpose/src/exec.rs, which needs more stack while the ticket is unused (read). It also allocates, which a handler may not do. The room that is left depends on the processor's signal frame.
- Repeats: 2 of 2 at f3a74ff7; the control is right. A build from before 73491eed is right, so this is a regression.
- Fix: that change is undone, since the bug that it fixed is no worse.
