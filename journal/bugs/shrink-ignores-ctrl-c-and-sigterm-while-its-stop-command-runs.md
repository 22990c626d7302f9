# `shrink` ignores Ctrl-C and SIGTERM while its stop command runs

- Status: fixed
- Test: `tests/bugs/operations/fleet/shrink-ignores-ctrl-c-and-sigterm-while-its-stop-command-runs`
- Rank: 2 (model-labelled)
- Kind: a hang, of up to `wait_seconds` (300 s)
- Takes: plain use (the cluster file has a start command, and the operator interrupts a `shrink` whose stop command is slow)
- Promise: "A command is killed with its process group when it runs out of time, or when the `causeway` that ran it is interrupted or killed." (the old manual's `nodes.md`)
- Shows: `shrink` and its stop command outlive two SIGINTs, a SIGTERM and a SIGHUP, with no word. The nodes are then switched off, and `shrink` exits with 0. With no `start` key the first SIGINT ends both.
- Repeats: 2 of 2 runs, and once by hand. The control is right.
- The tester's cause: `conclude` (crates/tools/cli/src/resize.rs) catches the three signals if any fleet can start, and listens only during the `select!`. Tokio's handlers stay, so `Starts::finish` runs with the signals swallowed. A `grow` that stops its unused nodes takes the same path (read).
- The tester's idea for a fix: listen during `finish` too, and on a signal drop the command and print `NOT STOPPED`. A `grow` that is cleaning up after one signal should heed a second.
- Found by: the operator's-tools tester (a model)
- Regression: no. The last release and 3256a69 have it.

## The fix

- Fix: one set of listeners serves the resize and the stop. A signal during the stop kills its command, and the free nodes are named `NOT STOPPED`, with status 5.
- A repeat within 2 s counts as the same signal. `timeout` and a closing terminal send theirs twice, which would otherwise keep an interrupted `grow` from stopping its nodes.
