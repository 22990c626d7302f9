# A snapshot or move makes a blocking `recv(MSG_WAITALL)` or `sendmsg` on a socket pair return half done

- Status: fixed
- Test: `tests/bugs/migration/processes/a-snapshot-cuts-recv-and-sendmsg-short`
- Rank: 1 (model-labelled)
- Group: pause
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: Monotonic clocks see a pause, and processor time goes on; no wait ends early, and no read or write is cut short.
- Shows: 4 of 8 bytes received, and 219,264 of 4,194,304 sent, in a program with no signal handler. Status 0.
- The tester's cause: crates/library/checkpoint/src/interrupted.rs:114, `rest_of_transfer`, lacks `recvfrom`, `recvmsg` and `sendmsg`; also `sendmmsg`, `sendfile`, `splice` and reads under `SO_RCVLOWAT` (read).
- The tester's remedy: continue every call that a signal can cut short, or retry the stop when one is met.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the table of transfers lacked these calls. `sendmsg`, and a stream's `recv` and `recvmsg` with `MSG_WAITALL`, now go on, as the mover's `transfers.c` checks. A `recvmsg` with room for control data can still return early.
