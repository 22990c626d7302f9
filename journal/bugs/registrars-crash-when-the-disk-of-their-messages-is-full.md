# A registrar panics at its own "disk is full" message, if its standard error is on that disk

- Status: fixed
- Test: `tests/bugs/operations/daemons/registrars-crash-when-the-disk-of-their-messages-is-full`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: an ordinary fault (a full disk, for daemons that are run without systemd, with `2>>FILE`)
- Promise: U7
- Shows: the three registrars' disks fill. Expected: the reserve lets the running job finish. Got: all three exit with 101, and `run` does not return although its ranks are done. With standard error on another disk they carry on, and the job ends with 0.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/daemons/registrar/src/registrar.rs:230 logs an error. The subscriber of crates/tools/cli/src/lib.rs:134 reports the failed write with `eprintln!`, which panics, and lib.rs:124 exits (read).
- The tester's idea for a fix: `.log_internal_errors(false)`. Agents and relays have the same subscriber, so any warning kills one whose standard error is a full disk or a closed pipe.
- Found by: the operator tester (a model)

## The fix

- Cause: the log's subscriber reported its failed write with `eprintln!`.
- Fix: it reports none. Agents and relays share it.
- Also: [Output that fails](../output-that-fails.md) has the design.
