# `doctor` exits with 0 on a cluster whose relays refuse the registrars, where no job can start

- Status: fixed
- Test: `tests/bugs/operations/daemons/doctor-passes-a-cluster-that-can-run-no-job`
- Rank: 3 (model-labelled)
- Kind: false success
- Takes: an unusual case (the registrars are restored from a backup, or go back after an upgrade, whose last step is `doctor`)
- Promise: O15, U8
- Shows: `run` fails, and `status` names the cause. `doctor` says "ok registrars: one of them leads", only warns "home 0", and exits with 0. It is also all "ok" with one of five registrars dead (one run). With one of three dead, the next registrar to restart never comes back, so that deserves a line too.
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: `nodes` (crates/tools/cli/src/site/doctor/network.rs:205) asks only for a leader and counts nodes. It ignores the domains' objections and the list of live registrars, which `status` shows (read).
- The tester's idea for a fix: fail for a domain that objects and for each registrar that is down, as for a relay.
- Found by: the operator's-tools tester (a model)

## The fix

- Cause: `doctor` asked only for a leader.
- Fix: it fails for a domain whose relays or agents refuse the log, and warns of each registrar that is down.
