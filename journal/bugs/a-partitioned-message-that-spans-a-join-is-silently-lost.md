# A partitioned message whose receive starts after a join is silently lost, and later receives get the next step's data

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-partitioned-message-that-spans-a-join-is-silently-lost`
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Promise: "Each point-to-point message is delivered exactly once, in FIFO order per sender-receiver pair, including across relays and resizes" (the brief).
- The tester's cause: crates/library/mpi/src/partitioned.rs, `create` (read). Since the fix of `a-partitioned-request-keeps-its-old-partner-after-a-leave`, `MPI_Start` fails once the world has changed, also for a receive whose message has been sent. The new request has a new context, so that message waits for ever in the old one. Neither rank leaves or dies, so nothing returns or reports it.
- The tester's idea for a fix: let an old partitioned receive start while its sender has rounds of the old world open or unreceived. Or return such messages to their senders when the world changes, or when the receive is freed.
Rank 0 sends at the end of a step and waits after the next barrier, and rank 1 receives in the next step. At a join both do as the old manual's `elastic.md` says: "Free it and make it again".
The send of step 11 succeeds and never arrives. Rank 1 takes 12 for 11, 13 for 12 and so on, and nothing names the message. The control has ordinary persistent requests.
This is new: the last release delivers every message.

## The fix

- Cause: as the tester read. A receive that was made after the join, for a send that was made before it, missed its message too.
- Fix: a join renumbers nobody, so it changes nothing for these requests: they start, and new ones count on. After a leave or a death they fail as before and count from one, but contexts no longer depend on the epoch.
  So the request that is made again takes the old one's messages, in order. Whatever no request takes is named when its receiver finalises.
- Left: after a shrink, a waiting message whose request was not the first for its pair and tag was passed over. [That has its own fix](a-partitioned-message-of-a-later-request-is-skipped-after-a-leave.md), which put the shrink back into the context.
- Not taken: failing only the requests whose own ranks have changed, or letting a new request inherit from a refused one. One end may make its requests again while the other does not, and the pair then hangs with no message in flight.
  Counting on through a death would do the same to a pair of which one gave the step up.
- Test: `elastic::partitioned_messages_keep_their_order_through_a_join_and_a_leave`.
