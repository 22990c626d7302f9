# `run` says only "channel closed" when all registrars come back on old disks

- Status: fixed
- Test: `tests/bugs/operations/daemons/run-says-only-channel-closed-when-the-registrars-are-set-back`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (all registrars are restored from a backup while a job runs)
- Promise: U8; the old manual's `epochs.md`, Registrars. The job cannot be saved, but its owner is not told why
- Shows: expected the cause, as `status` and a new `run` give it. Got "lost track of the job: channel closed".
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: `Client::watch` drops its sender without a reason, and crates/tools/cli/src/run/supervise.rs:48 prints tokio's error (read). `attach` has the same text.
- The tester's idea for a fix: pass the watch's last error on, with the pointer to "Registrars".
- Found by: the operator's-tools tester (a model)

## The fix

- Cause: the watch's closing was printed as tokio words it.
- Fix: it closes for one cause only, which `run` and `attach` name.
