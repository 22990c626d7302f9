# `MPI_Comm_split_type` of an intercommunicator always gives `MPI_COMM_NULL`, with no error

- Status: fixed
- Test: `tests/bugs/mpi/calls/split-type-of-an-intercommunicator-gives-null`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: a program that was built for MPICH runs with no change. The old manual's `mpi-support.md` says that the call goes by hosts, and names no exception.
- Shows: two components on one node split their intercommunicator with `MPI_COMM_TYPE_SHARED`. Stock MPICH 4.0.2 and 4.3.2 give each a communicator, and Causeway gives none.
- Cause: `split_by_host` in crates/library/mpi/src/construct.rs passes `UNDEFINED` for every intercommunicator. Read.
- Repeats: 3 of 3 at 94d73697; the control (the two sides are merged first) is right.

## The fix

- Cause: as the tester read.
- Fix: it is split with the host as the colour.
