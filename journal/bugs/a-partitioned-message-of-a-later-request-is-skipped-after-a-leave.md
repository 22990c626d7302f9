# After a leave, a waiting partitioned message is skipped unless its request was the first for its pair and tag

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-partitioned-message-of-a-later-request-is-skipped-after-a-leave`
- Rank: 1 (model-labelled)
- Found by: a fixer (a model), as what [the fix for joins](a-partitioned-message-that-spans-a-join-is-silently-lost.md) left
- Promise: "Each point-to-point message is delivered exactly once, in FIFO order per sender-receiver pair, including across relays and resizes" (the brief).
- Shows: both ends have made their request twice. Rank 0 sends at the end of a step, another rank leaves, and rank 1 makes its refused request again. It takes the next step's data, and the loss is named only at `MPI_Finalize`.

## The fix

- Cause: requests pair by the order of their making, which starts again at a shrink, and a context held only that order. So the new first request heard the old first, whatever that had been.
  The same mistake had three more forms: a request for each message (the two ends then count apart), a receive that was started before the shrink for a send after it, and two live requests that are made again in another order.
- Fix (`partitioned/pairing.rs`): on the world, a context spells out the shrink and the order, so a receiver can tell what waits. After a shrink a receive looks before it posts, and an open one is withdrawn and looks too.
  A receiver that has had one request at a time for the sender and tag takes the messages in order. One that has had several gets `MPI_ERR_REQUEST` from that receive, since nothing says which request stands for which.
  If nothing spans the shrink, requests pair by order as ever.
- Cost: after a shrink, a request's first receive is not posted until its message is there, and each progress meanwhile reads the queue of unexpected messages. Not measured. A world that has not shrunk pays two look-ups a receive.
- Not taken: arrival order for every stream after a shrink, which is wrong for a sender that starts two requests out of order. Not counting a request that took only old messages, which hangs if the sender made one and never used it.
  Knowing a request's heir by its buffer, since a resize is when programs allocate anew.
- The first version of the fix trusted the sender's order. If a sender's second request sent before the shrink and its first after, the receiver took the second's data for the first's, since that looks just like a first request that was never used.
  So a sender that overtakes an earlier request warns its receiver, once for each tag, by an empty message (`partitioned/overtaking.rs`), and the receive then fails too. A send that would overtake one from before the shrink fails itself.
- Other tests: the unit tests of those two files.
