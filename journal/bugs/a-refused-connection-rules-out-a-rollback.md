# A connection that was refused rules out a rollback

- Status: open
- Test: `tests/bugs/rollback/a-refused-connection-rules-out-a-rollback`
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
