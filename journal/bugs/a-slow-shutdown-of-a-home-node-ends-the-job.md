# A slow shutdown of a home node ends the job

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-slow-shutdown-of-a-home-node-ends-the-job`
- Rank: 2 (model-labelled)
- Kind: the job is lost
- Takes: an ordinary fault, and an agent that does not run in the packaged unit
- Promise: R1
- Shows: [the same ring of waits](a-shutdown-that-signals-agent-and-ranks-together-ends-the-job.md), at home. The job ends with 143, and its files stay.
- Found by: the lead (a model), as a sibling

## Two fixes that were undone

Letting home's agents go by themselves [lost checkpoints](a-shutdown-of-all-nodes-undoes-the-ranks-last-checkpoint.md), since one did not know whether the others had the signal too. With d2c897ce it asked the job's other nodes at home,
eight at a time. It went as a cloud's would once one answered that it had had none. A review tester (a model) showed that this loses checkpoints too, if [most nodes](a-shutdown-of-most-home-nodes-kills-the-ranks-that-still-save.md)
shut down, or [all in turn](a-staggered-shutdown-of-all-nodes-loses-the-last-checkpoint.md). No answer can say whether a node is about to get the signal.

- Option: agents report their signal, and the leader gives them up. That would undo files beside a node that is not yet fenced by its silence, or else need a new order from the leader.
- Wrong guess: that only nodes with ranks need be asked. After a burst, home's other nodes may hold only images.

## How it ended

No agent leaves, and nobody is asked. A rank that the signal killed, and whose keeper had it too, is held for two minutes, which outlasts a shutdown. See [the rule on endings](../endings.md).
