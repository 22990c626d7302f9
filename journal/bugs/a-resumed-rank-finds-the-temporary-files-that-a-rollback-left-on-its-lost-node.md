# A resumed rank finds the temporary files that a rollback left on its lost node

- Status: fixed
- Test: `tests/bugs/files/temporary/a-resumed-rank-finds-the-temporary-files-that-a-rollback-left-on-its-lost-node`
- Rank: 1 (model-labelled)
- Group: resumed-timelines
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A job that rolls back ends with the files of an undisturbed run, and a node that returns can do no harm.
- Shows: a rank appends a record to a new temporary file, and its node is lost. The job rolls back to another node, is suspended, and is resumed on the first. The replay finds the abandoned file and appends to it, so the result has the record twice, with status 0. `shrink --abandon` and a lost cloud node do the same. A `move` back to that node is right, and so is a resume after the replay has made and removed that name
- Cause: a node takes an abandoned timeline's files back only when it next starts a rank, by `is_undone` in crates/daemons/agent/src/job/temporary.rs. That asks `job.recoveries()`, and `for_resuming` in crates/control/membership/src/protection.rs dropped those of the kept job
- Fix: a resumed job keeps the rollbacks of the job that it continues, and announces only its own. A job still remembers only its last 256
- Repeats at 816ad26d: 4 of 4; control right 2 of 2
