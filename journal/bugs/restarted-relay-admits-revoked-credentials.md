# A home relay that restarts with an old cluster file lets a revoked domain back in

- Status: fixed
- Test: `tests/bugs/security/clouds/restarted-relay-admits-revoked-credentials`
- Rank: 1 (model-labelled)
- Kind: security
- Takes: an ordinary fault (a relay's machine is set back, or rebuilt from an older configuration)
- Promise: S7
- Shows: east is revoked, and is shut out. Home's only relay restarts with the earlier file. Expected: east stays out, since the registrar and home's agent have run all along and know. Got: east's relay and agent come back on their old credentials, and run a job.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/net/mesh/src/roster.rs:78 passes generations only down and between siblings, and a relay keeps none on its disk (read).
- The tester's idea for a fix: keep the highest generations in the relay's `--state` and in the registrars' log, and let a relay take higher ones from home's registrars.
- Found by: the guards tester (a model)

## The fix

A relay keeps the highest generations in its `--state`, in a file named after the cluster's authority, and reads them before it listens. Registrars also tell each relay that they connect to, which covers a wiped disk. Agents are not believed, since one could shut any domain out. Putting generations into the log was not needed, and would tie the mesh to membership.

If a relay's disk is wiped and its file is old, it admits the revoked domain until a registrar or sibling reaches it. No job can start before that.
