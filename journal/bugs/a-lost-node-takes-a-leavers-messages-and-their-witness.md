# A leaver's completed send vanishes with no report when its receiver's node is lost

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-lost-node-takes-a-leavers-messages-and-their-witness`
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Promise: A message is never silently lost (the brief). "If a leaver, or any rank of an elastic job, dies before it has given account, each message that it may not have received comes back as an error that says unknown" (the old manual's `promises.md`). "For a sender that has left ... a survivor prints them on standard error" (the old manual's `elastic.md`).
- The tester's cause: crates/library/mpi/src/elastic/witness.rs, `witness_of` (read). A leaver's list goes to one witness, the survivor after the receiver. Ranks are placed in blocks, so that is on the receiver's own node for all but each node's last rank, and the loss of the node takes both. A witness that dies earlier loses the list too.
- The tester's idea for a fix: choose the witness on another node (and in another domain, if there is one), and make a new copy when a witness dies or moves beside its receiver. Or give the list to the console.
This is `a-leavers-completed-send-vanishes-when-its-receiver-dies` by its likeliest road. Rank 1 sends to rank 2, and the send succeeds. Rank 1 leaves. The node of
ranks 2 and 3 is lost before rank 2 has received. Nothing names the message, and `run` exits with 0. In the control rank 3 is on another node, and the line is printed.
The last release has it too, since it has no witness at all.

## The fix

- Cause: as the tester read. A list that reached its witness after the receiver's death was never printed either.
- Fix: each list has three witnesses, on other nodes than the receiver and each other, the first at home and the rest in other domains. Every epoch names them again, by rendezvous hashing,
  and whoever has a list gives it to the new ones. That covers deaths, leaves and moves in one rule. At the receiver's death each gives it to the first rank, which prints it once.
  A witness that cannot do so prints it itself. A list is kept until a receiver that leaves has drained, in case it dies on the way.
- Not taken: the console, which a detached job can lose, and the log, since a list has no bound. Printing every list at the leave would alarm each healthy job.
- Left: a list is lost if all three witnesses die before the next epoch has replaced one. A line is lost, like any other, if the first rank's node dies as it prints.
- Cost: three messages in place of one for each peer of a leaver, and a posted receive of 4 KiB in each rank of an elastic job.
- Tests: `elastic::a_leavers_sends_are_named_once_though_all_who_saw_it_leave_die_before_their_receiver`, and the independent check's scene `lose_both_ends`.
