# A slow shutdown of a home node ends the job

- Status: fixed
- Test: `tests/bugs/operations/a-slow-shutdown-of-a-home-node-ends-the-job`
- Rank: 2 (model-labelled)
- Kind: the job is lost
- Takes: an ordinary fault, and an agent that does not run in the packaged unit
- Promise: R1
- Shows: [the same ring of waits](a-shutdown-that-signals-agent-and-ranks-together-ends-the-job.md), at home. The job ends with 143, and its files stay.
- Found by: the lead (a model), as a sibling

## Fix

Letting home's agents go by themselves [lost checkpoints](a-shutdown-of-all-nodes-undoes-the-ranks-last-checkpoint.md), since one did not know whether the others had the signal too. It now asks the job's other nodes at home,
eight at a time. It goes as a cloud's would once one answers that it has had none. Silence is no such answer.

- Option: agents report their signal, and the leader gives them up. That would undo files beside a node that is not yet fenced by its silence, or else need a new order from the leader.
- Wrong guess: that only nodes with ranks need be asked. After a burst, home's other nodes may hold only images.
- Cost: one more service between agents. If all nodes are signalled, but over 5 s apart, the first counts as lost, and what its ranks saved is undone and kept. A job that holds no other node at home ends as before.
