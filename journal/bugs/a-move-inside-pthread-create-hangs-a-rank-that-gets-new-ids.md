# A move inside `pthread_create` hangs a rank that gets new ids

- Status: fixed
- Test: `threads_that_start_others_move` and `threads_keep_their_registers_and_locks`, in crates/state/mover/tests/processes
- Rank: 3 (model-labelled)
- Group: moved-ranks-view
- Found by: [a test that hung now and then](../fault-testing.md#a-hang-that-was-seen-once)
- Promise: Under `CAUSEWAY_NEW_IDS=allow` a rank moves, if it holds no recursive mutex of its own.
- Shows: After the move, the next `pthread_create` waits for good. With 1 MiB of storage for each thread, that happened in 3 of 3 runs.
- Cause: The loader holds a recursive lock while it sets up a thread's storage. A thread that comes back with another id cannot release it. Causeway's own `dladdr`, at the start of a pinned rank's thread, takes another.
- Fix: Under that setting a stop waits for these calls to end, and holds new ones. It is refused if one takes 10 s.
- Not built: Stopping again until no thread is inside might never succeed among several such threads. `dlopen` is still a stated limit, since its constructors may wait for anything.
