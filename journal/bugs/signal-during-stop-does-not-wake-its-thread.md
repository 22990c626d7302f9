# A signal that comes during a snapshot runs its handler but does not end the wait of a thread other than the main one

- Status: fixed
- Test: `tests/bugs/migration/processes/signal-during-stop-does-not-wake-its-thread`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: plain use (one thread takes the process's signals, and waits in `pause` or `sleep`; a timer or `kill` falls in a stop)
- Promise: V8, V2 (the old manual's `moving.md`: a sleep ends "if a signal with a handler came meanwhile")
- Shows: `pause` should return once for each SIGALRM. After one snapshot the handler has run once more than `pause` has returned, and the thread waits for good.
- Repeats: 3 of 3 runs; the control 0 of 3
- The tester's cause: crates/library/checkpoint/src/parking.rs rewinds the interrupted wait, and takes that back only if `is_handler_due`. That (signals.rs:126) counts the process's pending signals only in the main thread, so here the handler runs and `pause` then starts afresh (read).
- The tester's idea for a fix: count them in any thread that does not block the signal, if the main thread does. In a new copy, queue them before the gate opens: parking.rs:244 does so after, when other threads run already and `sigtimedwait` or `sigpending` miss them (seen 11 times in 56 moves).
- Found by: the moves tester (a model)

Only the main thread counted the process's pending signals. Counting them everywhere would end the waits of threads that then do not get the signal. So a thread that leaves a stop moves each signal that is due to its own queue, and ends its wait only if it got one. The main thread goes first, as the kernel would have it. A new copy queues its signals before any thread runs. See [Stopping a thread](../stopping-a-thread.md).
