# Two persistent collectives mix their data, and give wrong sums with no error, once 2^21 have been made

- Status: fixed
- Test: `tests/bugs/mpi/calls/persistent-collectives-swap-data-after-two-million-inits`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (one request is kept while 2,097,152 more are made on its communicator, which takes seconds)
- Promise: I1, I2
- Shows: the kept sum of 1s and the newest sum of 1000s are started in a different order on the two ranks, which MPI allows. Expected 2 and 2000. Both calls succeed with 1001.
- Repeats: 3 of 3; the control (one request fewer in between) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/collective/prepare.rs:60 (read; the control fits). The tag keeps 21 bits of the count, so the count of persistent requests wraps onto one that is still alive.
- The tester's idea for a fix: give each persistent request a context of its own, derived from the whole count, as partitioned requests have.
- Found by: the mpi tester (a model)

## The fix

The count has 64 bits, and each lap of the tags has a context of its own, for non-blocking calls and their polls too. Blocking calls need none, since they end in order. Cost: one hash a call after the first 2,097,152.
