# New thread ids and the dynamic loader

**Problem.** `threads_keep_their_registers_and_locks` failed once, after 123 s. The test takes 3 s and waits 120 for a line, so its last part had hung: the one with `CAUSEWAY_NEW_IDS=allow`.

**Finding it.** About 140 runs under load all passed. Two guesses were wrong: a verdict that misses its thread while the restorer's helpers end, and an alternate stack that is freed under a signal.
The third was that `pthread_create` holds a recursive mutex of the loader's while it fills the new thread's TLS. With 256 kB and 1 MB of TLS, to hold it longer, four runs hung within a minute.
In one of them a debugger showed a thread in `_dl_allocate_tls_init`, waiting for that lock. A recursive mutex holds its owner's id, so the unlock after the move had failed, and the loader does not look.

The manual warns of such mutexes, but no program can know of these.

| Option | |
|---|---|
| Write the new id into the lock | A thread that waits for it has its old id in a register, and stores that |
| Take the locks before the stop | Only one of the three can be taken from outside glibc |
| Stop again while one is held, as for a signal handler, and refuse after 20 tries | Chosen. The locks are found by their shape in `_rtld_global`, and only where new ids are allowed |

A thread can still be stopped in the few instructions between reading its id and taking a free lock.
