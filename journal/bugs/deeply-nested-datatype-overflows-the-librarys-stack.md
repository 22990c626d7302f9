# A message into a deeply nested datatype kills the rank if it arrives while the program computes

- Status: open
- Test: `tests/bugs/messages/deeply-nested-datatype-overflows-the-librarys-stack`
- Rank: 3 (model-labelled)
- Kind: crash
- Takes: an unusual case
- Promise: I1
- Shows: a type of 20,000 items, built by adding one at a time to a struct, is the type of an `MPI_Irecv`. Expected the data, as under stock MPICH. The rank dies of `SIGSEGV` with no cause given. A depth of 3,000 works.
- Repeats: 3 of 3; the control (the rank waits at once, so that its own thread unpacks) is right 3 of 3.
- The tester's cause: crates/library/datatype/src/layout.rs:153 (read; the control fits). `walk` recurses once for each level, and the library's thread has 2 MiB (endpoint/src/background/stack.rs:6).
- The tester's idea for a fix: have `Layout::list` splice in parts that are lists, beyond some depth, or walk with a stack on the heap. `Drop`, `convert` and `each_scalar` recurse as deeply.
- Found by: the mpi tester (a model)
