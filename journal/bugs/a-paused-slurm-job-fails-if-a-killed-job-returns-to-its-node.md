# A paused Slurm job fails if a killed job returns to its node, and so does that job

- Status: open
- Test: `tests/bugs/sites/slurm/a-paused-slurm-job-fails-if-a-killed-job-returns-to-its-node`
- Rank: 3 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: A paused job waits and runs on. A killed one can go on in an allocation that has its nodes.
- Shows: A killed job is queued again, and gets its node while another is paused there. After two minutes it fails with "it has kept none of the job's images". The paused one fails as it goes on. Both are called kept.
- Cause: `choose_suffix` keeps the plain names for a job whose images are on its nodes. The paused job's agent has that name too, and holds the state directory with the images (read).
- Repeats: 2 of 2 at b1482caa; the control is right.

## Why it is still open

One fix was built, and taken out again. The returning job asked the registrars whether a live job had its agents' names, and then took `NODE_JOB`. Each such agent linked the paused one's shelf into its own, and the gathering asked it in place of the silent holder.
The returning job then never began, in 2 of 2 runs of 200 s. It was still ending, and waited for its holder to answer. That agent had run for only some seconds before the pause, so it need not have shelved the images either.

| Other option | Why not |
|---|---|
| A new job takes `NODE_JOB` wherever a killed one has images | No agent would then supply those images while it runs, as one does now |
| The returning job queues itself again | It would take the node from the paused job every two minutes, and never run |
| Wake the paused agent | That overrules the scheduler, and the agent would find its ranks silent |

Next to try: let such an agent also answer for the killed job's end, and read the images where they lie.
