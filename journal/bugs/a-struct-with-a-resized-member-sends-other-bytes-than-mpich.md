# An array of structs with a resized member arrives wrong, where the same binary is right on MPICH

- Status: fixed
- Test: `tests/bugs/mpi/calls/a-struct-with-a-resized-member-sends-other-bytes-than-mpich`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (a nested struct whose inner type is resized to its `sizeof`, and whose outer type is not)
- Promise: B1 (no change to the program's code)
- Shows: `struct record { struct point at; double mass, charge; }` has the extent 32 on MPICH 4.0.2 and 16 here. Two records are sent. MPICH delivers the second as 4 5 6, and Causeway as 4 0 0, with no error. The manual does not list the difference.
- Repeats: 3 of 3; the control (the inner type is not resized) is right.
- The tester's cause: crates/library/datatype/src/bounds.rs, `lower` and `upper` (read). A member's markers override the bounds of all the other members. That is the standard's rule, and MPICH does not follow it.
- The tester's idea for a fix: in a struct, take the hull of each member's bounds, resized or not, as MPICH does. Compare the padding and `MPI_LB` and `MPI_UB` with it too.
- Found by: the core tester (a model), from an earlier tester's note

## The fix

Bounds follow MPICH: a resized type's are ordinary ones, and `MPI_LB` and `MPI_UB` rule only the struct that names them. A seeded program then compared 5,433 nested types with MPICH 4.0.2, and 502 still differed.
That showed two more rules: MPICH pads before it applies a marker, and pads no struct whose members all have one type. With those, one differs, a nested struct with a marker. Types with blocks of length zero can differ too,
since MPICH gives them an extent. `tests.rs` holds a case of each rule. Cost: a program that relies on the standard's rule, and so is wrong on MPICH, is wrong here too.
