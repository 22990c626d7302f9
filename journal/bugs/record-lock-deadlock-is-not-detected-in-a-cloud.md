# Two cloud ranks that wait for each other's record locks hang, where at home one gets EDEADLK

- Status: fixed
- Test: `tests/bugs/files/served/record-lock-deadlock-is-not-detected-in-a-cloud`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (a program that backs off at EDEADLK)
- Promise: F5, V2 (X30 excuses it)
- Shows: expected one rank to back off and the job to end, as at home. Got no progress in 30 s, with no fault.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/state/files/src/remote/locks.rs:41-48 waits by trying again, so no kernel sees a waiter (read; the control agrees).
- The tester's idea for a fix: let the console keep who waits for whom, and answer EDEADLK for a cycle.
- Found by: the known tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: At each refused try of a waiter, home notes what it wants and holds, and answers `EDEADLK` if that closes a circle. A circle through a rank at home is still missed: its wait is in its own node's kernel, which does not follow the console's open-file locks.
- Cost: A look at `/proc/self/fdinfo` for each such try.
- Other tests: Unit tests in `home/deadlocks.rs`.
