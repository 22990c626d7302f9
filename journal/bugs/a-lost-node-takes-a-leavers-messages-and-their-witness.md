# A leaver's completed send vanishes with no report when its receiver's node is lost

- Status: open
- Test: `tests/bugs/messages/a-lost-node-takes-a-leavers-messages-and-their-witness`
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Promise: A message is never silently lost (the brief). "If a leaver, or any rank of an elastic job, dies before it has given account, each message that it may not have received comes back as an error that says unknown" (docs/promises.md). "For a sender that has left ... a survivor prints them on standard error" (docs/elastic.md).
- The tester's cause: crates/library/mpi/src/elastic/witness.rs, `witness_of` (read). A leaver's list goes to one witness, the survivor after the receiver. Ranks are placed in blocks, so that is on the receiver's own node for all but each node's last rank, and the loss of the node takes both. A witness that dies earlier loses the list too.
- The tester's idea for a fix: choose the witness on another node (and in another domain, if there is one), and make a new copy when a witness dies or moves beside its receiver. Or give the list to the console.
This is `a-leavers-completed-send-vanishes-when-its-receiver-dies` by its likeliest road. Rank 1 sends to rank 2, and the send succeeds. Rank 1 leaves. The node of
ranks 2 and 3 is lost before rank 2 has received. Nothing names the message, and `run` exits with 0. In the control rank 3 is on another node, and the line is printed.
The last release has it too, since it has no witness at all.
