# A suspended `grow` kills what its finished start command left running

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-suspended-grow-kills-what-its-finished-start-command-left-running`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: "A command is killed with its process group when it runs out of time, or when the `causeway` that ran it is interrupted or killed." This one succeeded in time.
- The tester's cause: `serve` (crates/tools/cli/src/fleet/watchdog.rs) kills the group at the limit, and does not look whether its leader has ended. Only the suspended `causeway` would call it off. The build before the watchdog kills the group too, probably because `timeout_at` sees its timer before the child's end when it resumes.
- The tester's idea for a fix: Have the watchdog poll a pidfd of the leader too, and leave when that ends. In `Watched::wait`, call `try_wait` before giving up.
A start command leaves a helper in the background, such as a tunnel or a local virtual machine, and exits with 0. The operator has suspended `grow` meanwhile, for longer than `wait_seconds`.
The helper is killed, and `grow` exits with 0 when it is resumed. Without the suspension the helper lives on.
This is a regression from the last release, which is right. The build before 1fe4cde9 is wrong too. It showed in 2 of 2 runs, and the control is right.

## The fix

Both halves were as read. The watchdog leaves when the command ends, and `causeway` looks whether it has ended before it gives up.
