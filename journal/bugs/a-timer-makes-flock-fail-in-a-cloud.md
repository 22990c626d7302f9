# In a cloud, a signal makes `flock` fail with `EINTR` even where it would not wait, and an unlock leaves the lock held

- Status: fixed
- Test: `tests/bugs/files/served/a-timer-makes-flock-fail-in-a-cloud`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: An unmodified program runs in a cloud as it does at home, and `flock` locks hold across all nodes.
- The tester's cause: 70cf6dac added `flock` to the calls that wait for the keeper (`ON_MOUNTS` in crates/library/watch/src/filter.rs), for any descriptor. `WAITS` in crates/library/interpose/src/restarts.rs lists every `flock` as a wait, so a signal that comes before the keeper has taken the call gives `EINTR` (read).
- The tester's idea for a fix: In `is_wait`, take `flock` for a wait only without `LOCK_NB` and `LOCK_UN`. A blocking call on a free lock can still get `EINTR`, unless only directories of a mount go to the keeper.
A cloud rank has a timer whose handler lacks `SA_RESTART`. It takes and drops a lock on its own temporary file, with `LOCK_EX | LOCK_NB` and `LOCK_UN`.
Linux never interrupts those. Here about 3 in 1,000 fail, at a tick of 1 ms. A program takes that for a lock that is held by another, or goes on holding one that it meant to drop.
It showed in 4 of 4 runs, and the control is right. **It is a regression:** the build before (f683c38) and the last release are right.

## The fix

The cause was as read. A `flock` that does not wait is always restarted. For one that may, the handler's wrapper tries the lock without waiting: if it is free the call succeeds, and if not the call ends in `EINTR`, as at home. Telling the two by their flags alone would have left a blocking call on a free lock failing. It costs one call, only after a signal.
