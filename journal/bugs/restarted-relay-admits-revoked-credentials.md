# A home relay that restarts with an old cluster file lets a revoked domain back in

- Status: open
- Test: `tests/bugs/trust/restarted-relay-admits-revoked-credentials`
- Rank: 1 (model-labelled)
- Kind: security
- Takes: an ordinary fault (a relay's machine is set back, or rebuilt from an older configuration)
- Promise: S7
- Shows: east is revoked, and is shut out. Home's only relay restarts with the earlier file. Expected: east stays out, since the registrar and home's agent have run all along and know. Got: east's relay and agent come back on their old credentials, and run a job.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/net/mesh/src/roster.rs:78 passes generations only down and between siblings, and a relay keeps none on its disk (read).
- The tester's idea for a fix: keep the highest generations in the relay's `--state` and in the registrars' log, and let a relay take higher ones from home's registrars.
- Found by: the guards tester (a model)
