# A rank at home loses `io_uring` at its first snapshot

- Status: open
- Test: `tests/bugs/migration/processes/a-snapshot-takes-io-uring-from-a-home-rank`
- Rank: 3 (model-labelled)
- Group: watched-ranks
- Found by: a fixer (a model). It is the half of [another bug](a-snapshot-takes-asynchronous-io-from-a-home-rank.md) that is not fixed
- Kind: broken promise
- Trigger: unusual
- Promise: what a rank could see at home stays true after a move, or the move is refused, or the job stops with the cause
- Shows: `io_uring_setup` worked before the snapshot and gave `ENOSYS` after it. The program sees the error, and nothing is lost.
- Cause: the filter withholds it, since a ring would carry writes and sends past the keeper.

## Why it is open

None of these was built.

| Option | Against it |
|---|---|
| Keep the ring in the library, as for `io_setup` | liburing makes its calls by its own assembly, so the keeper would have to carry out some sixty operations |
| Let the call through, and rule a rollback out | A library that falls back today would keep a ring, which refuses every later snapshot |
| Withhold it from the start | A filter takes set-user-id from the commands of jobs that never have a snapshot |
