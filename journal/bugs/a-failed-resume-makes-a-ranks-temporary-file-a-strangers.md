# After a failed `resume`, the next one takes a rank's temporary file for a stranger's

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-failed-resume-makes-a-ranks-temporary-file-a-strangers`
- Rank: 2 (model-labelled)
- Group: custody
- Found by: a fixer (a model)
- Promise: A job that cannot go on keeps its safe snapshot, unless cancelled or a rank failed; `run` and `status` say how to resume.
- Shows: `resume` fails before any rank runs, and says that the directory can be resumed again. The next try fails with "already in use".
- Cause: The same as [after Ctrl-C](resume-after-ctrl-c-trips-over-a-moved-ranks-own-temporary-file.md): the failed try has status 1, so its node removed the records of the job's files.
- Fix: The node asks `Job::may_be_resumed`. It keeps the time at which the job was first kept, so that an edit since then still counts.
