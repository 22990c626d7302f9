# A relay's restart ends a job with `--send-timeout`, if a send was only waiting for its receive

- Status: fixed
- Test: `tests/bugs/mpi/network/a-moments-outage-times-out-a-send-that-waits-for-its-receive`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: an ordinary fault (a domain's only relay restarts, or any cut however short)
- Promise: M10, B6, C1 (the old manual's `messages.md`: "A send that only waits for its receive ... does not time out"; the old manual's `promises.md`, 4: losing all relays only delays)
- Shows: with `--send-timeout 10`, a send of 100 MB has waited 12 s for a busy receiver. East's relay is killed and started at once. The send fails with class 112, and the job ends, after an outage of well under the 10 s. The manual's "once it has waited that long and its receiver is cut off" allows it, but then the time-out gives no grace to any send whose receiver is slow. Restarting one relay of three, or either agent, does no harm (1 of 1 each).
- Repeats: 3 of 3; the control is right.
- The tester's cause: crates/library/delivery/src/timeout.rs, `time_out` (read). A send's clock runs from its posting, also while its envelope is confirmed and it waits for a receive. `unreachable` then fires it at the next tick, with no time of its own. The remedy in causes/core.md, 6, keeps this.
- The tester's idea for a fix: time the cut: fail a send only when its peer has been unreachable for the whole time-out, and the send is that old too.
- Found by: the core tester (a model)

## The fix

A send's clock runs only while its receiver is cut off, and starts again with each cut. Cost: a send that was posted before the cut was known fails later, by the time that the agents took to notice.
