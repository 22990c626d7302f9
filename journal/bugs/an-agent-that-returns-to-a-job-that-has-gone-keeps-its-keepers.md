# An agent that returns to a job that has gone keeps its keepers for ever

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/an-agent-that-returns-to-a-job-that-has-gone-keeps-its-keepers`
- Rank: 2 (model-labelled)
- Kind: a hang that outlasts its fault
- Takes: an ordinary fault
- Promise: 7; a job that has ended leaves no process
- Shows: an agent is down until its node is given up, and a rank there prints meanwhile. The new agent kills the ranks, and their keepers stay for as long as it runs.
- Found by: the independent check, with `--seed 6 --kind recovering`

A job that leaves a node waits there until the console has its ranks' last words, or has fallen silent. The new agent never gets the log of a job that no longer has the node, so it never
learnt where the console was, never called it, and never found it silent. It now waits only if it knows the job. Those lines are an abandoned timeline's or a lost node's, so nothing is lost.
