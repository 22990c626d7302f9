# Once a rank has been in a snapshot, siginterrupt makes writes to a disk file fail with EINTR, and stdio drops the data

- Status: fixed
- Test: `tests/bugs/migration/processes/siginterrupt-makes-file-writes-fail-after-snapshot`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (`signal` and then `siginterrupt(SIG, 1)`, called after the rank's first snapshot or move, and that signal arrives while it writes)
- Promise: V2, R1 (a write to a disk's file never ends in EINTR)
- Shows: the file should have 100000000 bytes. It lacks 45 to 90 kB from its middle; status 0, no warning.
- Repeats: 3 of 3 runs; the control 0 of 3
- The tester's cause: a watched call waits for the keeper, and a handler without SA_RESTART ends that wait with EINTR. crates/library/interpose/src/restarts.rs:68 and :103 guard against that for `sigaction` and `__sysv_signal` only. glibc's `siginterrupt` calls its own internal `sigaction` (read).
- The tester's idea for a fix: stand in for `siginterrupt`, `sigset`, `sysv_signal`, and `signal` (which leaves SA_RESTART out for good once `siginterrupt` was called for that signal, even before the watch).
- Found by: the moves tester (a model)

The cause was as read: glibc's older calls use its internal `sigaction`. The library now stands in for `signal`, `bsd_signal`, `ssignal`, `sysv_signal`, `sigset` and `siginterrupt`, and builds them all on its own `sigaction`. A handler that is set by a raw system call is wrapped only at the next snapshot or move.
