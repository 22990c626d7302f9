# `status --request` says done of a leave whose leaver was lost

- Status: fixed
- Test: `tests/bugs/mpi/elastic/status-says-done-of-a-leave-whose-leaver-was-lost`
- Rank: 3 (model-labelled)
- Group: closing
- Found by: a fixer (a model)
- Promise: `status --request` tells what became of a resize, and a leave that is done has left no unwritten file.
- Shows: The leaver is killed in its exit handler. `leave` gives 1, but `status --request` says done and gives 0.
- Cause: It gave the log's verdict, which says nothing of how the leavers ended.
- Fix: If a leaver has died, it looks the epoch's leavers up in the job's history. The outcome is then `incomplete`, with status 1.
- Left: the line on the last resize in a plain `status JOB` still says done. The death is listed beside it.
