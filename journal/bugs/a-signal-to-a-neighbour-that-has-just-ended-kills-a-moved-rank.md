# After a move or rollback, a signal to a neighbour that has just ended kills the sender and fails the job

- Status: open
- Test: `tests/bugs/images/a-signal-to-a-neighbour-that-has-just-ended-kills-a-moved-rank`
- Rank: 2 (model-labelled)
- Group: namespaces
- Found by: a tester (a model)
- Kind: crash
- Trigger: plain use
- Promise: Ranks that share memory, signals or a written temporary file move and roll back together, with their bytes and addresses. A moved job ends with the bits of an undisturbed run.
- Shows: status 137 after `MPI_Finalize`: "a rank which a move has put out of its reach", though both are on one node. Unmoved, `kill` gives `ESRCH` and the job 0.
- The tester's cause: crates/state/temporary/src/guard/pids.rs:112: the forwarded call finds nobody, while `Request::Lives` still counts the member as living.
- The tester's remedy: give `ESRCH` for a tied rank that has ended on this node.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
