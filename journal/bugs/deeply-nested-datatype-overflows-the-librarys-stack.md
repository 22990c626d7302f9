# A message into a deeply nested datatype kills the rank if it arrives while the program computes

- Status: fixed
- Test: `tests/bugs/mpi/calls/deeply-nested-datatype-overflows-the-librarys-stack`
- Rank: 3 (model-labelled)
- Kind: crash
- Takes: an unusual case
- Promise: I1
- Shows: a type of 20,000 items, built by adding one at a time to a struct, is the type of an `MPI_Irecv`. Expected the data, as under stock MPICH. The rank dies of `SIGSEGV` with no cause given. A depth of 3,000 works.
- Repeats: 3 of 3; the control (the rank waits at once, so that its own thread unpacks) is right 3 of 3.
- The tester's cause: crates/library/datatype/src/layout.rs:153 (read; the control fits). `walk` recurses once for each level, and the library's thread has 2 MiB (endpoint/src/background/stack.rs:6).
- The tester's idea for a fix: have `Layout::list` splice in parts that are lists, beyond some depth, or walk with a stack on the heap. `Drop`, `convert` and `each_scalar` recurse as deeply.
- Found by: the mpi tester (a model)

## The fix

- Cause: as the tester read. Six places recursed once a level: the walk, counting elements, external32, and dropping a layout, a signature and a chain of handles.
- Fix: all keep their stacks on the heap. The walk does so only above a depth of 32, so ordinary types take the same path as before.
- Not taken: splicing lists into their parents. Each level stays alive for `MPI_Type_get_contents`, so memory would be quadratic in the depth.
- Test: `types_nest_deeper_than_the_stack_could_follow`, with 50,000 levels.
