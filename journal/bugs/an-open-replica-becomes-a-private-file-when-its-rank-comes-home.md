# An open replica becomes a private file when its rank comes home

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a file that a rank has opened in a cloud, and brings home"
- Rank: 2 (model-labelled)
- Kind: a wrong answer, with status 0
- Takes: home's nodes share `$TMPDIR`. A cloud rank opens a file there that another rank has made, keeps it open, and comes home by a move or a rollback (`BACK=loss`)
- Promise: The old manual's `moving.md`: "A `flock` on a temporary file or directory holds among all its copies", and the job stops if a rank reads while the copies differ
- Shows: two ranks hold the exclusive `flock` at once, and the one that came back does not read what the other appends. No message
- Repeats: 3 of 3 (two moves, one rollback); the control passes (1 of 1)
- The tester's cause: 03d27dbb carries an open replica as `Kind::Deleted` (descriptors/saved.rs). The descriptor then has no name, so neither `before_lock` nor `Hold::by_descriptors` sees it (read, not proved)
- The tester's idea for a fix: reopen it by name, with a fetch if need be, or refuse the move
- Regression: yes, against e5f3701a, where the job ends at the cloud's open. In 3256a696 that open gives `ENOENT`
- Found by: a review tester (a model)

## Fix

That part of 03d27dbb is undone, so [the move is refused again](a-rank-that-keeps-a-refilled-cache-open-cannot-move.md).

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
