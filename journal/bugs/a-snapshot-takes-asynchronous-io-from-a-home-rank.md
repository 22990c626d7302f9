# A rank at home loses `io_setup` and `io_uring` at its first snapshot

- Status: open
- Test: `tests/bugs/rollback/a-snapshot-takes-asynchronous-io-from-a-home-rank`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a library that asks once, and makes a queue later)
- Promise: what a rank could see at home stays true after a move, or the move is refused, or the job stops with the cause
- Shows: `io_setup` worked before the snapshot and gave `ENOSYS` after it.
- Cause: the filter withholds both, since their queues would carry writes past the journal.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it is open

Letting the call through, and ruling a rollback out, would cost every program whose library only probes, and would fall back, its snapshots. Withholding them from the start needs a filter on jobs that never burst. Neither was tried.
