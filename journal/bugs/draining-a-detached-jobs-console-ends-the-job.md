# Draining the node of a detached job's console ends a healthy job, if the job cannot roll back

- Status: fixed
- Test: `tests/bugs/operations/fleet/draining-a-detached-jobs-console-ends-the-job`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use (a planned `drain`, after anything in "What stops a rollback": here the user has added a line to the job's log)
- Promise: O7, O11 (the old manual's `detached.md`: "When that node is drained, a standby takes over, unless that would end the job")
- Shows: no node fails. Expected: the job goes on, whether or not `drain` succeeds. Got: `drain` prints `free to switch off` and exits with 0, and the job fails with "the console that served its files stopped answering, and it cannot roll back".
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: `can_spare_console` (crates/control/membership/src/coordinator/consoles.rs:63) takes any safe snapshot, however old, for proof that the rollback will work. The standby then forces one (crates/tools/cli/src/run/protection.rs:72), which gives up (read).
- The tester's idea for a fix: hand over at a fresh snapshot, with the ranks held still from its mark on, so that nothing has to be undone. That also spares a planned drain the work since the last snapshot, and commands that run twice.
- Found by: the operator tester (a model)

## The fix

- Cause: any safe snapshot was taken for proof that a rollback would work.
- Fix: the console says for which version of the job no node mounts its files, and is relieved only in that version.
- Cost: during a burst, a drain of the console's node stays pending.
- Also: a hand-over at a fresh snapshot would lift that limit, but is a new protocol.
