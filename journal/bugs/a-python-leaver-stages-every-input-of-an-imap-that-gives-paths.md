# A Python leaver stages every input of an `imap` that gives paths

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leaver-stages-every-input-of-an-imap-that-gives-paths`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A resize finishes in seconds, and an `imap` that loads inputs is dropped.
- Shows: A pool fetches each step's input into a file and gives its path, and the step reads and removes it. The leaver goes on to fetch the inputs of the whole run, which here would take 42 minutes, and nothing removes them. Neither `leave` nor the job ends meanwhile. The manual states the rule, but the program worked before it.
- Cause: `is_receipt` in mpi-abi/src/leaving/python/pools.py takes the name of a file for a sign that the task is a writer. Each task that ends restarts the time limit, so an endless iterator would hold the leaver for good (read).
- Repeats: 2 of 2 at 2a7cea20; the control is right. The build from before 8b59f6da is right, so this is a regression.

If the tasks bound their lead with a semaphore, the leaver gives the pool up after 60 s. `leave` gives 4 and the job 1 (1 of 1). The earlier build is right there too.

## The fix

`8b59f6da` was undone.
