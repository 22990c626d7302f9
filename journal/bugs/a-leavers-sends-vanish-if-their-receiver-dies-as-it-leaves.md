# A leaver's completed send vanishes if its receiver dies while it leaves together with the witnesses

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leavers-sends-vanish-if-their-receiver-dies-as-it-leaves`
- Rank: 1 (model-labelled)
- Found by: a fixer (a model), from a lead that came of reading
- Promise: "For a sender that has left ... a survivor prints them on standard error" (the old manual's `elastic.md`).
- Shows: rank 1 sends to rank 2 and leaves. Rank 2 then leaves with three others, and is killed between the decision and its account. Nothing names the message, and `run` exits with 0.

## The fix

- Cause: the lead was that a witness drops its list when the receiver starts to leave. A witness that stays does not, as the control shows. But [witnesses were replaced](a-lost-node-takes-a-leavers-messages-and-their-witness.md)
  only while the receiver had a seat, and one that leaves stops serving at its seal. So a leave that took the receiver and its witnesses took the list.
- Fix: a list holds its receiver's last seat, and is passed on at each epoch until that receiver has drained.
- Cost: about 15 bytes a list, and one more passing on.
