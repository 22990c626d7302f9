# A spawn with over 64 MiB of arguments hangs, where one of 3 MB is refused

- Status: fixed
- Test: `tests/bugs/mpi/spawn/oversized-spawn-hangs-instead-of-being-refused`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (input far past a stated limit)
- Promise: L3; the old manual's `epochs.md`, Limits ("a spawn request: 2 MiB")
- Shows: one rank calls `MPI_Comm_spawn` with 70 MB of arguments. Expected: "a spawn request has at most 2097152 bytes", which 3 MB and 40 MB get within 3 s. Got: no answer in 60 s and no word; `status` says "running", and "(no answer)" for the rank.
- Repeats: 4 of 4 runs; the control shows it in 0 of 2
- The tester's cause: the size is checked only by the registrar, in crates/control/membership/src/coordinator/spawn.rs:45. The agent cannot read a message that is past `MESSAGE_BYTES_MAX` (core/wire/src/codec.rs:31), and the rank repeats it on each new connection (library/endpoint/src/membership.rs:62) (read).
- The tester's idea for a fix: refuse it in `Endpoint::spawn`, before it is sent. That also keeps requests of 2 to 64 MiB out of the reports, where two of them would silence the node (see many-large-spawns-silence-a-whole-domain).
- Found by: the guards tester (a model)

## The fix

- Cause: only the registrar checked the size, and the agent could not read the request.
- Fix: the rank makes the same check before it sends it.
