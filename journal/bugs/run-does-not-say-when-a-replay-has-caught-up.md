# `run` does not say when a replay has caught up

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/run-does-not-say-when-a-replay-has-caught-up`
- Rank: 3 (model-labelled)
- Found by: a fixer (a model)
- Shows: The manual tells the user to wait with [archiving](a-copy-that-is-made-during-a-replay-is-short.md) until a replay has caught up, and nothing tells when that is.
- Fix: `run` says that the job is writing its undone output again, and later that it has caught up. It names no files: a large job has thousands, and they are those in `undone-N`.
