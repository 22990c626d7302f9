# A duplicate that Python caches on the world survives a join, so sums leave the joiners out

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-cache-on-the-world-survives-a-join`
- Rank: 1 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: All survivors see the same epochs and rank maps; a collective completes within one epoch.
- Shows: With `Create_keyval(delete_fn=...)`, a sum of ones over 4 ranks is 2, with no error. The job then hangs.
- The tester's cause: mpi-abi/src/attribute.rs:90 goes by C's function pointers, and mpi4py always passes a copy function of its own (read).
- The tester's remedy: Ask the copy function whether it copies the value. Or let a duplicate that outlives a join inside an attribute fail by name.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: mpi4py passes a delete function of its own too, so asking the copy function would delete plain attributes. The library reads the program's two functions from the key's state.
