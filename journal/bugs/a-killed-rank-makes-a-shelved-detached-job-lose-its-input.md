# A detached job that a signal ends loses its input, if it stays on the shelves

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-killed-rank-makes-a-shelved-detached-job-lose-its-input`
- Rank: 1 (model-labelled)
- Group: custody
- Found by: a fixer (a model)
- Promise: A job that cannot go on keeps its safe snapshot, unless cancelled or a rank failed; `run` and `status` say how to resume.
- Shows: A rank is killed while the job's disk has no room for the images. The job is shelved, and `resume` says "No such file or directory".
- Cause: The console removed the stored input unless its status was 75. A job that a signal ends has the signal's status.
- Fix: The console goes by whether it has closed its transcript as kept.
