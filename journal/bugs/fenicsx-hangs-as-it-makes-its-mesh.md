# FEniCSx hangs as it makes its mesh

- Status: fixed
- Test: `tests/bugs/mpi/calls/fenicsx-hangs-as-it-makes-its-mesh`
- Rank: 2 (model-labelled)
- Kind: a real program hangs in plain use, with no fault, move or cloud
- Takes: conda-forge's fenics-dolfinx 0.10.0, `mesh.create_unit_square(MPI.COMM_WORLD, 16, 16)`, 4 ranks on two home nodes of a busy machine. `run` has its pattern in C, written from memory of DOLFINx
- Promise: B1, I1. MPI allows this, so the race is strictly the program's; but it runs on MPICH, and the old manual's `mpi-support.md` does not list this call among those that do not synchronise
- Shows: DOLFINx: two ranks spin in different calls of `compute_graph_edges_nbx`. The C program takes a message of the next round for a neighbour, also with `HOSTS=home-0,home-1`
- Repeats: C: 5 of 5; the control passes (2 of 2), as does stock MPICH (3 of 3). DOLFINx: 3 of 3 hung in a test of this alone, though two earlier runs finished; 0 of 5 on stock MPICH (one host); 0 of 4 with a preloaded barrier in that call
- The tester's cause: `MPI_Dist_graph_create_adjacent` (`mpi-abi/src/topology.rs`) does not wait for the other ranks, so a fast rank begins the next round of NBX while a slow one still probes. The barrier shows this
- The tester's idea for a fix: synchronise there, as MPICH does by agreeing on a context id; consider the same for the other calls that make communicators
- Regression: no: 3256a696 is wrong too (1 of 1)
- Found by: the clients tester (a model)

## Fix

`MPI_Dist_graph_create_adjacent` now has a barrier, which costs one wide-area crossing. The other calls that make a communicator without a message stay so: the standard allows it, and libraries duplicate a communicator in every step.
