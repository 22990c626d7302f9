# A look across a snapshot that is given up takes the job's own new file for another process's

- Status: fixed
- Test: `a_look_that_outlasts_its_interval_is_not_noted_there`
- Rank: 2 (model-labelled)
- Found by: a fixer (a model), when `writers_that_race_each_other_and_spoilt_snapshots_leave_the_old_bytes_in_the_journal` failed once on a loaded machine
- Shows: a rollback is refused, since a file that only the job has made "has been made, changed or removed by another process"
- Cause: such a snapshot opens the next interval while ranks run. A writer read the notice, another made the file in the next interval, and the first noted it as an input of the old one. That is from reading; the one failure was not traced.
- Fix: a writer reads the notice again between its look and its note, as it does for old bytes. That costs one more read for each new answer.
