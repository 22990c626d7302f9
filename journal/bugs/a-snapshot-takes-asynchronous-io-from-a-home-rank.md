# A rank at home loses `io_setup` at its first snapshot

- Status: fixed
- Test: `tests/bugs/migration/processes/a-snapshot-takes-asynchronous-io-from-a-home-rank`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a library that asks once, and makes a queue later)
- Promise: what a rank could see at home stays true after a move, or the move is refused, or the job stops with the cause
- Shows: `io_setup` worked before the snapshot and gave `ENOSYS` after it.
- Cause: the filter withholds it, since its queues would carry writes past the journal.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

- Fix: where the kernel answers `ENOSYS`, the library's `syscall`, which libaio uses, keeps the queue in memory and carries each request out by a plain call. `tests/bugs/migration/processes/a-moved-rank-has-no-asynchronous-io` moves one with an event in it.
- Cost: under a filter `io_submit` waits for `O_DIRECT` transfers too, and refuses `IOCB_CMD_POLL`. A program that makes the calls by its own assembly still gets `ENOSYS`, as [for `io_uring`](a-snapshot-takes-io-uring-from-a-home-rank.md).

## Other options

| Option | Outcome |
|---|---|
| Let `io_setup` through, and have `io_submit` rule a rollback out | Tried, and taken back. The script passes. But a program that makes a queue when it can and falls back otherwise then keeps one, and its next snapshot is refused: `rank 0 cannot be copied: it has shared memory (/[aio])`. A move needs the same copy |
| Record `io_submit`'s writes as `pwrite`'s | Not tried. It has the same refusal, and the journal takes a write to be over when its call returns. `io_uring` can write with no call at all |
| Withhold both from the start | Not tried. A filter takes set-user-id from the commands of jobs that never have a snapshot |
