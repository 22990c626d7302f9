# `cancel` blames the nodes for the commands that it kills

- Status: fixed
- Test: `tests/bugs/operations/jobs/cancel-blames-the-nodes-for-the-commands-that-it-kills`
- Rank: 3 (model-labelled)
- Group: closing
- Found by: a tester (a model), in an unreleased fix
- Promise: `cancel` ends a job, and says so.
- Shows: It says that the nodes stopped answering, and `run` that writes may be missing.
- Cause: A finalised rank's killed commands mark its node as incomplete, whoever had them killed.
- Fix: Not in a cancelled job. The wait of 10 minutes for a monitor stays, as after an exit with 0: nothing tells it from a command that writes a restart.
