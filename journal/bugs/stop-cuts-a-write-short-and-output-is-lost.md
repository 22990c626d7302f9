# A move or a snapshot cuts a blocking write short, and `python -u` silently loses the rest of its output

- Status: fixed
- Test: `tests/bugs/migration/processes/stop-cuts-a-write-short-and-output-is-lost`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use (a rank prints more than its pipe has room for, with `python -u`, PYTHONUNBUFFERED or a plain `write`; a snapshot or a move comes meanwhile)
- Promise: V10, V2, R1 (a program with no signal handler never gets a short count from a blocking pipe)
- Shows: 400000 whole lines expected. About 1300 are missing for each stop, and one is spliced with another; status 0. WITH=python shows the same for `print`, and HOW=move for moves.
- Repeats: C: 4 of 4 with snapshots, 1 of 1 with moves; Python: 2 of 2; the controls 0 of 5
- The tester's cause: the stop signal (crates/library/checkpoint/src/parking.rs:108) ends a `write` that has passed some bytes with that count, and interrupted.rs:52 restarts only calls that failed with EINTR (read; the C program prints "write gave 65536 of 188000").
- The tester's idea for a fix: when the hint names write or writev and the result is a count below the request, finish the call after the stop and return the sum (or stand in for `write` and loop when a stop has come between). Large `read`s of /dev/urandom and /dev/zero, `getrandom`, `sendfile` and writes to a rank's own pipes are cut short alike.
- Found by: the moves tester (a model)

The cause was as the tester read it. The stop signal ends a transfer that has passed some bytes with that count, and a signal's frame does not say that a call was made at all.

A tracer now sees the call's number and raw result, and the thread makes the rest of the call before it returns the sum. That covers the `write`, `pwrite` and `writev` families, `sendto`, `getrandom`, and reads of regular files, /dev/zero and /dev/urandom. `sendfile`, `splice` and reads of pipes are short by nature, and are left so. [Stopping a thread](../stopping-a-thread.md) has the design and its cost.

Other test: `no_transfer_is_cut_short` in `causeway-mover`.
