# An MPI tool that a Python rank starts with a copy of `os.environ` fails in `MPI_Init`

- Status: fixed
- Test: `tests/bugs/mpi/calls/mpi-program-started-from-python-with-its-own-environment-fails`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (`subprocess.run(tool, env=dict(os.environ, ...))`). Stock MPICH fails here too.
- Promise: The old manual's `mpi-support.md`: "An MPI program that a rank starts after `MPI_Init` runs as a job of one rank"
- Shows: expected status 0. Got "another process is or was this rank", and 15.
- Repeats: 3 of 3 runs; the control (no `env`) 0 of 3
- The tester's cause: crates/library/mpi-abi/src/launcher.rs, `release` (read), takes the ticket out of C's environment, but Python copied that before `MPI_Init`.
- The tester's idea for a fix: have the stand-ins for `execve` and `posix_spawn` drop the ticket once this process has used it.
- Found by: the clients tester (a model)

## The fix

- Cause: as the tester read.
- Fix: once a process has used its ticket, the stand-ins for `execve` and `posix_spawn` drop that ticket and `PMI_FD` from any environment that they are given.
  Python calls them after a `vfork`, where an allocation would stay in the parent, so the new list lies on the stack.
