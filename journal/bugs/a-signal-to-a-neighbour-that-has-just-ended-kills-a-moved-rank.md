# After a move or rollback, a signal to a neighbour that has just ended kills the sender and fails the job

- Status: fixed
- Test: `tests/bugs/migration/processes/a-signal-to-a-neighbour-that-has-just-ended-kills-a-moved-rank`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Kind: crash
- Trigger: plain use
- Promise: Ranks that share memory, signals or a written temporary file move and roll back together, with their bytes and addresses. A moved job ends with the bits of an undisturbed run.
- Shows: status 137 after `MPI_Finalize`: "a rank which a move has put out of its reach", though both are on one node. Unmoved, `kill` gives `ESRCH` and the job 0.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the keeper asked whether the member lives, which holds while its wrapper or its warden does.
- Fix: it [asks for the process](../a-moved-ranks-numbers.md#pids), in the view that forwarding uses too.
- Kept closed by: `tests/hosts/numbers.rs`
