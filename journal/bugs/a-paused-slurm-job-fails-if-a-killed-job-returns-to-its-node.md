# A paused Slurm job fails if a killed job returns to its node, and so does that job

- Status: open
- Test: `tests/bugs/accounts/a-paused-slurm-job-fails-if-a-killed-job-returns-to-its-node`
- Rank: 3 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: A paused job waits and runs on. A killed one can go on in an allocation that has its nodes.
- Shows: A killed job is queued again, and gets its node while another is paused there. After two minutes it fails with "it has kept none of the job's images". The paused one fails as it goes on. Both are called kept.
- Cause: `choose_suffix` keeps the plain names for a job whose images are on its nodes. The paused job's agent has that name too, and holds the state directory with the images (read).
- Repeats: 2 of 2 at b1482caa; the control is right.
