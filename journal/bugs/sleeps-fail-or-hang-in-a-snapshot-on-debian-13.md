# On Debian 13's glibc, a snapshot or move makes plain `usleep` and `poll` fail with EINTR, or never return

- Status: fixed
- Test: `tests/bugs/sites/systems/sleeps-fail-or-hang-in-a-snapshot-on-debian-13`
- Rank: 2 (model-labelled)
- Kind: wrong answer, hang
- Takes: plain use (glibc 2.41; threads that make short waits; a snapshot or move). `everything-crashes-on-debian-13` hides it, so the program links room.c, which sets one number in the loader first. Causeway is unchanged.
- Promise: V8 (no sleep ends early), V2
- Shows: with no signal handler, neither call should fail. In 60 snapshots they gave EINTR 6 to 16 times. In one more run, on a whole Debian 13 tree, a thread never came back from a wait of 1 ms and the job hung.
- Repeats: 3 of 3 runs; the control (glibc 2.36, with room.c too) 0 of 3
- The tester's cause: crates/library/checkpoint/src/interrupted.rs:65 (read). In glibc 2.41 all cancellable calls of a threaded process share one `syscall` instruction, and the number comes in a register. So a stale hint matches any later call, and with no hint `decode` finds no constant and EINTR gets through. `clock_nanosleep`'s arguments make a `poll` of nothing with a huge time-out, which may be the hang.
- The tester's idea for a fix: learn the interrupted call from the stopped thread and not from an earlier look. In `__syscall_cancel_arch` the number is lost from the registers, so this needs another source, such as stand-ins for the waits that retry after the library's own signal.
- Found by: the clients tester (a model)

The hint and the decoding are gone. A tracer reads the call's number from the kernel, whatever the C library's code is like. See [Stopping a thread](../stopping-a-thread.md).
