# A returned message is silently lost under the fatal handler, if another handler was set when it arrived

- Status: fixed
- Test: `tests/bugs/mpi/calls/an-error-goes-to-the-handler-that-was-set-when-it-arrived`
- Rank: 2 (model-labelled)
- Group: late-errors
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: A message for a departing rank is delivered first or returned as an error, never silently lost.
- Shows: A library sets `MPI_ERRORS_RETURN` for a moment, and restores the fatal handler. The next barrier just returns class 111, which such a program never reads. Status 0.
- The tester's cause: mpi/src/carrier.rs:78 fixes the handler when the library's thread takes the news. engine.rs:304 does the same for open requests (read).
- The tester's remedy: Keep the communicator with the error, and look its handler up when the error is raised.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: an error holds its communicator, whose handler is looked up when it is raised.
