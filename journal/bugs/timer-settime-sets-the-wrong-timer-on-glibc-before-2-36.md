# Before glibc 2.36, `timer_settime` sets another timer than the one that it is given

- Status: fixed
- Test: `tests/bugs/sites/systems/timer-settime-sets-the-wrong-timer-on-glibc-before-2-36`
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Promise: An unmodified program runs as under any MPI. The old manual's `deployment.md` lists RHEL 9, Amazon Linux 2023 and Ubuntu 22.04, which have glibc 2.34 or 2.35.
- The tester's cause: e3bfbfee hides `timer_settime` and `timer_delete`, and finds the C library's with `dlsym(RTLD_NEXT)` (crates/library/interpose/src/next.rs). Before 2.36 that gives the oldest version of a symbol (glibc's bug 14932, from memory). For these two that is `GLIBC_2.2.5`, which takes an index into a table that today's `timer_create` leaves empty, so each call acts on timer 0.
- The tester's idea for a fix: Look these two up with `dlvsym` and `GLIBC_2.3.3`. Before 2.34 they are in librt, so `find` must not assert at load. `posix_spawn` and `posix_spawnp` have an old version too, which runs a file with no `#!` line in a shell.
It needs no move, snapshot or fault. A rank sets one timer for an hour and another for 0.1 s. The hour's timer rings at once, the other never does, and every call returns 0.
So a program's "time is up" signal comes at the wrong time, in silence.
The script links the program to conda-forge's glibc 2.34, with the unchanged release build. It downloads that unless `OLD_GLIBC` names a prefix that has it.
It showed in 2 of 2 runs, and the control is right. **It is a regression:** the build before (f683c38) and the last release are right under the same glibc.

## The fix

The cause was as read. The two timer functions, and `posix_spawn` and `posix_spawnp`, which have an older behaviour too, are looked up with `dlvsym`. It costs nothing. The script needs another C library, so it runs from `scripts/faults`.
