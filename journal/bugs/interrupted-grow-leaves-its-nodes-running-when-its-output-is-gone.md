# An interrupted `grow` panics and leaves the nodes that it started running, if its output has gone too

- Status: fixed
- Test: `tests/bugs/operations/fleet/interrupted-grow-leaves-its-nodes-running-when-its-output-is-gone`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: plain use (`causeway grow ... 2>&1 | tee log` and Ctrl-C; a terminal that hangs up is the same)
- Promise: O12, O2
- Shows: Ctrl-C while `grow` waits for the last of three nodes. Expected: it stops them, or exits with NOT STOPPED. Got: status 101, and the stop command is never run. Two machines run on, and all three stay drained, so the next `grow` cannot use them.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: `eprintln!` at crates/tools/cli/src/fleet/power.rs:111 panics on EPIPE or EIO, after the nodes are drained and before the command runs, and lib.rs:124 makes that an exit (read).
- The tester's idea for a fix: let messages fail quietly, and give the stop command an output that it can write to. `println!` in resize/report.rs comes before the stop too (`shrink ... | head -1`), and `run` dies at its first note in the same way.
- Found by: the operator tester (a model)

## The fix

- Cause: `eprintln!` panics on a closed pipe.
- Fix: the command's print macros cannot panic, and start and stop commands write to a pipe that it drains whatever becomes of its own output.
- Also: [Output that fails](../output-that-fails.md) has the design.
