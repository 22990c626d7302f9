# `resume` after Ctrl-C takes a moved rank's own temporary file for a stranger's

- Status: fixed
- Test: `tests/bugs/recovery/kept/resume-after-ctrl-c-trips-over-a-moved-ranks-own-temporary-file`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A job that a signal ends is kept and can be resumed. A resumption sets aside the temporary files that it replaces.
- Shows: The rank cannot restart on its first node. The job runs to its end elsewhere and gives 1, and the first node keeps a file with 16 of 120 lines. The whole file is named, on another node.
- Cause: A node kept the records of the job's files only if the job's status was 75. One that a signal ends has the signal's status.
- Fix: The node asks `Job::may_be_resumed`. The same mistake lost [a failed resumption's records](a-failed-resume-makes-a-ranks-temporary-file-a-strangers.md) and [a detached job's input](a-killed-rank-makes-a-shelved-detached-job-lose-its-input.md).
- Wrong guess: that the delivery left no record.
- Repeats: 3 of 3 in a build with afb50396; the control is right. Earlier builds keep no job after Ctrl-C.
