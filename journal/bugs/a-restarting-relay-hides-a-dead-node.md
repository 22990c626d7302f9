# A dead node is never given up while one relay of its domain keeps crashing and restarting

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-restarting-relay-hides-a-dead-node`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (a node dies while one relay of three is restarted every few seconds, as its systemd unit does after a crash)
- Promise: E12 (survivors know of a dead node within 20 s), B6
- Shows: east-1 is killed, and east-relay-0 is killed and started every 6 s. The other two relays, and the registrars, are up throughout. The survivors still wait after 48 s, and in another run learnt of the death 11 s after the last restart. With that relay dead for good they know within the 20 s. By the code a rollback waits in the same way, if the restarts come faster.
- Repeats: 4 of 4; the control is right.
- The tester's cause: crates/control/membership/src/coordinator/domains.rs, `tick`, needs every live relay to call the node silent, and a relay that starts begins its own time-out afresh (aggregator.rs, `witness_since`) (read). Its first `Silent` also clears `silent_since`.
- The tester's idea for a fix: let a relay that has not heard the node since it started abstain after a second or two, if another has watched for the whole time-out.
- Found by: the core tester (a model)

## The fix

- Cause: a relay that had just started counted as a witness for the node.
- Fix: it tells the leader which nodes it has never heard, and counts for those as a dead relay does, until it hears them or times them out.
