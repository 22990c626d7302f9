# A C program's printed lines are lost when its job fails, where MPICH shows them

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-c-programs-printed-lines-are-lost-when-its-job-fails`
- Rank: 2 (model-labelled)
- Group: start
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: A running job spans firewalled clusters, and grows and shrinks across them, with no restart or code change. Output comes in whole lines up to 1 MiB, in each rank's order; a closed pipe ends the job.
- Shows: Rank 0 logs 100 steps by `printf`, and 2 s later rank 1 aborts. Stock MPICH gives 100 lines, and Causeway none. A crash loses them too.
- The tester's cause: MPICH's `MPI_Init` makes `stdout` unbuffered. Causeway's leaves it a fully buffered pipe, and sets only `GFORTRAN_UNBUFFERED_PRECONNECTED` (agent/src/job/launch.rs:175).
- The tester's remedy: Flush `stdout` in `MPI_Init`, and make it unbuffered, or at least line-buffered.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. `MPI_Init` makes `stdout` unbuffered, as MPICH's does, unless the program has chosen whole lines. Each `printf` is then a system call.
