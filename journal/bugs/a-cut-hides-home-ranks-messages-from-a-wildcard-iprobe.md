# During a cut, a wildcard MPI_Iprobe hides the messages of ranks at home behind one from the cloud

- Status: fixed
- Test: `tests/bugs/mpi/network/a-cut-hides-home-ranks-messages-from-a-wildcard-iprobe`
- Rank: 2 (model-labelled)
- Kind: hang (for as long as the cut lasts)
- Takes: an ordinary fault
- Promise: C11 (a domain works on internally); M13 (no pair delays another)
- Shows: a manager polls `MPI_Iprobe(MPI_ANY_SOURCE)`. A cloud worker has posted 40 results of 1 MiB, more than its credit, and is then cut off. A worker on the manager's own node sends its result. Expected the manager to get that, as the probe hides only messages whose payload has not come. It finds nothing for the whole cut (15 s here), and gets it after the heal.
- Repeats: 3 of 3; the control (the cloud posts 2 results, within its credit) is right 3 of 3.
- The tester's cause: crates/library/delivery/src/delivery.rs:201, 214 (read). `find` looks only at the oldest matching message. If its payload is being fetched, the answer is "none", though other senders' messages are whole and MPI sets no order between senders. `MPI_Improbe` goes the same way.
- The tester's idea for a fix: for a wildcard source, pass over a sender whose first message is hidden, and look at the next sender's.
- Found by: the mpi tester (a model)

## The fix

When the oldest message is hidden, a wildcard probe looks at each other sender's first. Cost: one look-up a sender, only while that lasts.
