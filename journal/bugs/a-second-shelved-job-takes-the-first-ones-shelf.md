# A node whose disk fills deletes an older shelved job

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-second-shelved-job-takes-the-first-ones-shelf`
- Rank: 1 (model-labelled)
- Group: custody
- Found by: a fixer (a model)
- Promise: A job that cannot go on keeps its safe snapshot, unless cancelled or a rank failed; `run` and `status` say how to resume.
- Shows: Two jobs are shelved on a node, and another program fills its disk for a few seconds. `status` still offers to resume both, and the first one's images are gone.
- Cause: The agent's sweep removed all shelves but the newest once they took more room than they left free.
- Fix: A shelf goes only when its job is gathered or cancelled, or after 72 hours. A node that a job has given up shelves images that nobody may want, so the job's success, gathering or cancellation now clears those too, if the node answers.

| Option | Verdict |
|---|---|
| Tell the log of the removal | The job is lost all the same |
| Remove for room only what the node shelved in doubt | A rebooted cluster has only such shelves |
| Never remove for room | Chosen. A running job on that disk may get no new snapshot until the shelved one is resumed or cancelled. It keeps its last one, and `run` warns |
