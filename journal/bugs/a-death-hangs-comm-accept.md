# A death among the callers of `MPI_Comm_connect` hangs the server's `MPI_Comm_accept` for good

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-death-hangs-comm-accept`
- Rank: 2 (model-labelled)
- Group: waits
- Found by: a tester (a model)
- Kind: hang
- Trigger: ordinary fault
- Promise: After a death, calls involving the dead fail, and the barrier gives all survivors the same world.
- Shows: The callers' root gets its error. The server waits for it for good, and never takes the next caller, so the world barrier hangs too.
- The tester's cause: mpi/src/dynamic/port.rs:153 leaves through `introduce()?` and sends no refusal. Line 165 does the same on the accepting side (read).
- The tester's remedy: Every way out of a handshake tells the other side, as `Introduction::swap` does.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: a side that has no introduction sends a refusal, and an accepting root stops waiting when its group loses a member.
