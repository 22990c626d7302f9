# `stop` runs what a cloud wrote beside its script, once that job has ended

- Status: fixed
- Test: `tests/bugs/security/clouds/stop-command-uses-what-an-ended-jobs-cloud-wrote`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile cloud rank, and a stop script in a job's directory)
- Shows: a cloud rank writes the settings that the script reads, and its job ends. `stop` then runs them on the login host.
- Cause: only running jobs were checked, and `stop` is mostly used after a job.
- Found by: a fixer (a model), while reading for [the same mistake](stop-command-runs-from-a-served-directory.md)

## Fix

When a job first has a node in a cloud, its console leaves `.causeway-job-served` in each served directory that holds a command's file. No cloud can reach that name.
A command below it is not run until the operator has removed it.

What remains: a script that is put into the cluster file only after the job began, in a directory that the job served, gets no mark.
