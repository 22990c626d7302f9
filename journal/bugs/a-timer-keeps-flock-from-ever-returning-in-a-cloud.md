# In a cloud, a timer keeps a contended `flock` from ever returning, and the lock stays held

- Status: fixed
- Test: `tests/bugs/files/served/a-timer-keeps-flock-from-ever-returning-in-a-cloud`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: An unmodified program runs in a cloud as it does at home, and nothing hangs once no fault is left.
- The tester's cause: 31e9c6f2 has the signal wrapper try the lock with `LOCK_NB` (`is_held_by_another` in crates/library/interpose/src/restarts.rs). On a served file that takes a round trip. If it gets the lock, the call is left to restart, but by then the next tick is pending. So the wrapper runs again at the same instruction, pays another round trip, and so on for ever (read).
- The tester's idea for a fix: When the probe gets the lock, end the call there: set `rax` to 0 and step past the instruction.
Two cloud ranks take turns at a `flock` on a file of the job. Each has a timer at 100 Hz whose handler lacks `SA_RESTART`, as with a sampling profiler or Python's `setitimer`, and tries again at `EINTR`.
With a round trip of 40 ms they stand still after two turns. Any period below the round trip should do. A lock on the job's directory hangs too, and one rank alone is right.
It showed in 3 of 3 runs, and the control is right. **It is a regression:** the build before (f683c38) and the last release are right.

## The fix

The cause was as read. If the try gets the lock, the call ends there with success. The first fix had left it to start again, and its script had one rank with a local file, where a try takes no time.
