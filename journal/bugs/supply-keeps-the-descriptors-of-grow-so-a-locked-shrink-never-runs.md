# `supply` keeps the descriptors of `grow`, so a `shrink` under the same lock never runs

- Status: fixed
- Test: `tests/bugs/operations/fleet/supply-keeps-the-descriptors-of-grow-so-a-locked-shrink-never-runs`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: hang
- Trigger: plain use
- Promise: An offer stands until `shrink`, through restarts and console changes; `--once` and `resume` leave none.
- Shows: After `flock L causeway grow ...` has exited, as from cron, `flock L causeway shrink ...` waits. The lock is freed only when the offer ends, so the machines run until the job does.
- The tester's cause: cli/src/fleet/supply.rs:63 replaces only descriptors 0 to 2, and `supply` closes no others (read).
- The tester's remedy: Close all inherited descriptors in any process that is left behind, and in start and stop commands.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Fix: a command marks all its descriptors close-on-exec before it starts `supply`, a start or stop command, or their watchdog.
