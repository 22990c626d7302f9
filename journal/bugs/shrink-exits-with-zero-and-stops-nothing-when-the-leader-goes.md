# If no registrar leads just after a shrink is done, it exits with 0 and never stops the nodes that it released

- Status: fixed
- Test: `tests/bugs/operations/fleet/shrink-exits-with-zero-and-stops-nothing-when-the-leader-goes`
- Rank: 2 (model-labelled)
- Kind: false success
- Takes: an unusual case (the registrars are away for over 6 s from that moment)
- Promise: O12, O2 (a node that is not stopped gives `NOT STOPPED` and status 5)
- Shows: `shrink model east` releases east-0, which has a stop command. Expected: it is stopped, or status 5. Got: one line, "cannot tell which nodes are free now", and status 0, so a job script goes on while the node costs money.
- Repeats: 4 of 4 runs; the control is right in 4 of 4.
- The tester's cause: crates/tools/cli/src/resize.rs:258, `confirm_vacancies` (read). At an error it goes on with an empty list of domains, which strikes every node from those to stop.
- The tester's idea for a fix: count the released nodes that have a stop command as unstopped.
- Found by: the leads tester (a model)

## The fix

- Cause: a failed look at the nodes emptied the list of those to stop.
- Fix: the released nodes go to the stop unfiltered. The log decides which are free, and any error there is NOT STOPPED.
