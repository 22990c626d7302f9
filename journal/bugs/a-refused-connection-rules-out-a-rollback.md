# A connection that was refused rules out a rollback

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-refused-connection-rules-out-a-rollback`
- Rank: 2 (model-labelled)
- Kind: the job ends
- Takes: an ordinary fault (a job that tries a monitor or a display, where nothing listens)
- Promise: R1
- Shows: expected a rollback and status 0, as in the release. Got status 1: "it or its command called 127.0.0.1:8125, and a replay would do so again". The call failed with ECONNREFUSED, and reached no process.
- Repeats: 3 of 3 runs at 6e8b354; the control is right in 1 of 1, and the release in 2 of 2.
- The tester's cause: crates/daemons/keeper/src/witness.rs (30ffe1f) reports `connect` as irreversible before it runs, whatever its outcome (read). A harmless connection that succeeds, such as a progress report or a licence check, has the same effect, and no option lets the user allow it.
- The tester's idea for a fix: withdraw the report if the call fails. Let the user name peers that may be called twice.
- Regression: yes
- Found by: the third tester of the fixes (a model)

## The fix

- Cause: the keeper sees a call only before it runs, and so took every `connect` for a contact.
- Fix: the keeper starts the handshake on the caller's own socket, and waits up to 50 ms (`Connection` in `watch/src/call/contact.rs`). A failure counts for nothing. Otherwise the console is told before the caller can send a byte. The caller gets the kernel's own result either way.
- Not taken: a probe of the keeper's own, which a server would see as a second client; the table of listening ports, which knows only this node and may change; withdrawing the report, which leaves a window in every step.
- Cost: a rank's watched calls wait for one round trip, at most 50 ms, at each TCP connection.
- Limits: a later refusal, a stale Unix socket and a harmless connection that succeeds still count. The peer sees the bare connection just before the console knows of it.
- Other tests: `a_refused_connection_does_not_count_and_its_caller_gets_the_error`. By hand, Python's connections with and without a timeout worked under the watcher, and one that succeeded still ruled the rollback out.
