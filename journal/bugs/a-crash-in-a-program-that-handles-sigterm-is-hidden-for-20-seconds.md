# Survivors hear of a crash only after 20 s if the program has a handler for `SIGTERM`, though none was sent

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-crash-in-a-program-that-handles-sigterm-is-hidden-for-20-seconds`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: When a rank dies, survivors know within 5 s.
- The tester's cause: Since da4eaec1 the keeper takes a process for one that ended in its handler for `SIGTERM` if that signal is caught and blocked at its end (`is_in_handler` in crates/daemons/keeper/src/signals.rs). That also holds in any other handler with a full `sa_mask`. The agent then hides the failure for `SHUTDOWN_TIME_MAX` (crates/daemons/agent/src/job/shutdown.rs).
- The tester's idea for a fix: Let the library's `sigaction` wrapper note a real `SIGTERM`, or do not count a process that has its faults blocked too. Say in the old manual's `promises.md` that a handled `SIGTERM` takes 20 s.
One handler, with `sigfillset(&action.sa_mask)`, serves `SIGSEGV` and `SIGTERM` and calls `_exit`. A rank of an elastic job crashes.
The rank that waits for it gets its error after 20 s instead of at once. A real `SIGTERM` that is handled takes as long, by design, but the table in the old manual's `promises.md` still says 5 s.
It showed in 3 of 3 runs, and the control is right. **It is a regression:** the build before (f683c38) and the last release are right.

## The fix

The cause was as read. A process that also has `SIGSEGV` blocked is in a handler for a fault, or in one that blocks everything, and is not taken to have had a `SIGTERM`. The tester then showed the same for any program under `timeout`, which ends with `SIGTERM` caught and blocked. It has `SIGCHLD` blocked too, as a wrapper that waits must, and is passed over by that. For all of these a shutdown is known by the keeper's own `SIGTERM`, as it is for one that only sets a flag.

Noting the real signal in the library's wrapper was not taken: only watched ranks have that wrapper.
