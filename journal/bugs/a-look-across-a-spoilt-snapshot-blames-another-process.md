# A look across a snapshot that is given up takes the job's own new file for another process's

- Status: fixed
- Test: `a_call_that_runs_only_after_a_spoilt_snapshots_mark_is_the_jobs_own`
- Rank: 2 (model-labelled)
- Found by: a fixer (a model), when `writers_that_race_each_other_and_spoilt_snapshots_leave_the_old_bytes_in_the_journal` failed on a loaded machine, in 3 of about 750 runs
- Shows: a rollback is refused, since a file that only the job has made "has been made, changed or removed by another process"
- Cause: such a snapshot opens the next interval while ranks run. A rename that the old interval had recorded ran between two looks in the new one, which knew no change of that name.
- Fix: unless its snapshot was taken in full, an interval does not hold the filling of a name against the job, if an earlier one has recorded that name as new.
- A wrong guess: that a writer had noted an answer in an interval that was over by its look. That race was real too, and a writer now reads the notice again before each new note. The test still failed.
