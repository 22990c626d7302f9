# After a restore, `run` exits with 0 for another job that got its id

- Status: fixed
- Test: `tests/bugs/operations/jobs/run-exits-with-another-jobs-success-after-the-registrars-are-set-back`
- Rank: 2 (model-labelled)
- Group: lineage
- Found by: a tester (a model)
- Kind: false success
- Trigger: unusual
- Promise: If all disks are lost or set back, jobs end or are kept, and relays and agents refuse the log. It exits 1 for a skipped `MPI_Finalize`, unprotected lost node, failed write or output, or unserved path.
- Shows: `run` is stopped or unreachable during the documented restore, which kills its ranks. A later job gets its id and succeeds. `run` wakes, prints nothing and exits with 0.
- The tester's cause: membership/src/replica.rs:60 compares only hashes, and chain.rs:55 agrees with any version that the other job has forgotten.
- The tester's remedy: Compare the job's token wherever an id is trusted: watches, feeds, bookmarks, signals and cancels.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: as the tester said
- Fix: a watched job must keep its token
- See also: [the design](../a-log-that-was-set-back.md)
