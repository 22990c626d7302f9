# A moved rank's loopback listener refuses its neighbour

- Status: fixed
- Test: `tests/bugs/moves/a-moved-ranks-loopback-listener-refuses-its-neighbour`
- Found by: a tester (a model)
- Promise: ranks of one host move together if they share something, and a first use after parting stops the job.
- Shows: The neighbour's `connect` gives `ECONNREFUSED`, and the job can end with status 0.
- The tester's cause, not checked: a listener moves with its rank, and ties nobody.
- Repeats: 2 of 2 runs; the control is right.

At first only a listener on loopback was made to need `--may-repeat`. One on every address has the same callers, so now all do.
