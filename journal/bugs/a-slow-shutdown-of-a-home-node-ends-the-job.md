# A slow shutdown of a home node ends the job

- Status: open
- Test: `tests/bugs/operations/a-slow-shutdown-of-a-home-node-ends-the-job`
- Rank: 2 (model-labelled)
- Kind: the job is lost
- Takes: an ordinary fault, and an agent that does not run in the packaged unit
- Promise: R1
- Shows: [the same ring of waits](a-shutdown-that-signals-agent-and-ranks-together-ends-the-job.md), at home. The job ends with 143, and its files stay.
- Found by: the lead (a model), as a sibling

## Why it is open

Letting home's agents go by themselves [lost checkpoints](a-shutdown-of-all-nodes-undoes-the-ranks-last-checkpoint.md), since one cannot know whether the others had the signal too. The leader could:
each agent would report its signal, and the leader would give those nodes up if a node at home has had none. That is untried.
