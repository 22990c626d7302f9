# A shrink succeeds and then the job is killed, because two nodes had equal copies of a file

- Status: fixed
- Test: `tests/bugs/files/temporary/equal-per-node-caches-kill-the-job-after-a-shrink`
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

## Cause

As the tester read it. A record names one writer, so the second rank took the file for a stranger's, though its own
restore had found it equal in bytes and time.

## Fix

A keeper notes the identity and version of each file that its rank found in place. It lets the rank read a stranger's
file that is still that version, and first marks the file as shared, since the rank may keep it open. From then on
either rank is stopped if it changes or removes the file. Unit test: `a_files_maker_may_not_change_it_once_a_stranger_reads_it`.

## Cost and limits

The second rank pays an inquiry at each opening, as for any input. A job that removes such a cache at its end is
stopped there. A write through a descriptor that the first rank already holds is noticed only at the other's next opening.
