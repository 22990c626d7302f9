# A dead sender's large messages get no line when their receiver leaves without them

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-dead-senders-unreceived-messages-vanish-with-a-leaver`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (a rank is killed, and a later leave takes its receiver)
- Promise: B5, M4 (the old manual's `promises.md`, 3: "If the sender has gone too, it is a line on the job's standard error")
- Shows: rank 1 completes ten `MPI_Bsend`s of 100,000 bytes to rank 2, and is killed. Rank 2 then leaves without receiving them. Expected a line for each, as there is with 1,000 bytes. There is none, and `run` exits with 0. By the code the same holds for any send that was past its pair's credit.
- Repeats: 3 of 3; the control is right in 3 of 3.
- The tester's cause: crates/library/delivery/src/delivery/epochs.rs, `seal_if_due`, the arm `(None, _) => {}` (read). The leaver has the envelope, and drops it since the payload died with its sender.
- The tester's idea for a fix: print the line from the envelope's length and tag. It needs no payload. It also says "both left" of a sender that died.
- Found by: the core tester (a model)

## The fix

Fixed with [its sibling](a-leavers-returns-vanish-if-their-sender-dies-meanwhile.md): the line is printed from the envelope.
