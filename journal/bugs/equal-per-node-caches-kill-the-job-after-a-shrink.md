# A shrink succeeds and then the job is killed, because two nodes had equal copies of a file

- Status: open
- Test: `tests/bugs/moves/equal-per-node-caches-kill-the-job-after-a-shrink`
- Rank: 2 (model-labelled)
- Kind: the job ends
- Takes: plain use (each node copies an input to its scratch disk once, and then only reads it)
- Promise: B1, V13
- Shows: expected status 0, as in the release. `shrink` says done and "free to switch off", and at its next read a rank is killed: "it used .../table, and so has a rank that began on another node". The copies are equal in bytes and time, and the move itself took them for equal. A rollback that joins the two ranks ends in the same way.
- Repeats: 2 of 2 runs at 6e8b354 in which `shrink` succeeded (in a third it did not, and its output was not kept); the control is right in 1 of 1, and the release in 2 of 2.
- The tester's cause: `check_sharing` in crates/state/temporary/src/guard/sharing.rs lets a rank read a stranger's file only if its deed is `Placed`, and `take_over` in guard.rs marks a file that its rank once wrote as `Made` (read).
- The tester's idea for a fix: allow reads while the file is the version that the rank's own image held, and stop at the first change by either. Otherwise refuse the move, which keeps the job alive.
- Regression: yes
- Found by: the third tester of the fixes (a model)
