# Under `--send-timeout`, a cut hangs a halo exchange for good, and nobody hears of the time-out

- Status: fixed
- Test: `tests/bugs/mpi/network/a-halo-exchange-whose-sends-time-out-hangs-for-good`
- Rank: 2 (model-labelled)
- Group: waits
- Found by: a tester (a model)
- Kind: hang
- Trigger: ordinary fault
- Promise: In a cut, resizes are refused and crossing sends block or time out; neither reports success. Once any fault ends, the job goes on and can be resized. Returns and time-outs that the sender never saw are printed on standard error.
- Shows: After a 15 s cut both ranks stay in `MPI_Sendrecv`, or `MPI_Waitall`, with nothing printed. Due: error 112, or the halos.
- The tester's cause: delivery/src/timeout.rs:74 discards both messages. mpi/src/point.rs:189 and request.rs:304 hold the error until the receive ends, which needs the discarded message.
- The tester's remedy: A failed part ends the whole wait: `MPI_Waitall` gives `MPI_ERR_IN_STATUS` with `MPI_ERR_PENDING`, and a send-receive withdraws its receive or never times out.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: a send-receive never times out, and a time-out ends `MPI_Waitall`.
