# A rank's commands outlive the job, and go on writing, if its keeper is killed

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-ranks-commands-outlive-the-job-if-its-keeper-is-killed`
- Rank: 3 (model-labelled)
- Group: orphans
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: unusual
- Promise: `run` exits only when every node has cleared or is lost; `cancel` exits 4 after 20 s.
- Shows: A keeper gets SIGKILL while the rank's script runs a command. `run` exits with 1. The command still appends to a file in the job's directory, and nothing will end it.
- The tester's cause: Only the keeper's own child gets a parent-death signal (keeper/src/child.rs:119). The agent takes a vanished keeper for a cleared rank (agent/src/job/processes/process.rs:120).
- The tester's remedy: Have the agent kill what is left of a vanished keeper's session before it reports, or give each keeper a cgroup.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. The agent kills what is left in the keeper's session before it reports. A command that has made a session of its own escapes that. See [Closing a job](../closing-a-job.md).
