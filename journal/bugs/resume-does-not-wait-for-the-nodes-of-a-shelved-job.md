# `resume --wait` does not wait for the nodes of a shelved job

- Status: fixed
- Test: `tests/bugs/recovery/kept/resume-does-not-wait-for-the-nodes-of-a-shelved-job`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a fixer (a model)
- Promise: `--wait` waits for the nodes to come up.
- Shows: `resume --wait 200` fails if the agents that have the job's images are down. The job stays kept.
- Cause: The images are gathered before the ranks are placed, and only the placing waited.
- Fix: a gathering that fails while one of its nodes is down is tried again, for as long as `--wait` says. The placing then has that time again.
