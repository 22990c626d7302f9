# If a sender dies while a leaver is returning its messages, they are neither delivered, returned nor reported

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leavers-returns-vanish-if-their-sender-dies-meanwhile`
- Rank: 1 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (a node is lost during a leave)
- Promise: B5, M4, M6 (the old manual's `promises.md`, 3: "If the sender has gone too, it is a line on the job's standard error")
- Shows: rank 1 has completed 200 sends that rank 2 never receives. Rank 2 leaves, and rank 1's node is lost while the returns are on a slow link. Expected: a line for each. Got: 0 or 1 of the 200 are accounted for, and `run` exits with 0. If the node is lost before the leave, all get their lines.
- Repeats: 5 of 5 runs; the control is right in 4 of 4. With no loss they come back (1 of 1). With 20 messages, no limit on the link and a sender that is killed just after the barrier, 0 were accounted for (1 of 1).
- The tester's cause: crates/library/delivery/src/departure.rs, `Pair::end` (read). `give_back` has turned the messages into records for the sender. When the pair ends, unconfirmed `Record::Return`s are dropped with it. A sender whose node is dead but not yet given up should be the same.
- The tester's idea for a fix: in `end`, hand each unconfirmed return to `common.returned`, which prints the line.
- Found by: the leads tester (a model)

## The fix

A leaver keeps the envelopes of all that it gives back. If the sender dies before it has confirmed the ledger, each is a line on standard error. So is a message whose payload died with its sender before the seal.
Reporting only the unconfirmed returns, as proposed, would miss those that the sender's library held for the ledger. The simulator checks that no such line names a delivered message or a living sender.
