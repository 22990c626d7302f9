# A rollback undoes a sorting of a shared log that keeps its time

- Status: open
- Test: `tests/bugs/recovery/undo/a-rollback-undoes-a-sorting-of-a-shared-log-that-keeps-its-time`
- Rank: 3 (model-labelled)
- Group: unseen-edits
- Found by: a fixer (a model), from a known limit
- Promise: Only the job's own changes are undone.
- Shows: After a snapshot two ranks append a line each. The user swaps the lines in place, and sets the file's time back with `touch -r`. A node is lost, and the job ends with status 0 and the lines in their first order.
  Without `touch -r` the rollback is refused.
- Cause: Racing appends land in either order, so [their checksums](../undone-bytes.md#swapped-lines) explain both. Only the time of modification shows the edit.

## What was tried

For a file with several writers, a time of change after the job's last write was made to count as another's edit. The script passed. But when a rank renamed the log itself, and no other process touched it, the next loss
ended the job with status 75, where it now runs on (one run each). A link or a `chmod` moves that time in the same way. The change was undone.

The writers could note that time after each of their own renames and links. An archiver's `ln` or `mv` would still look like an edit, so that would stop ordinary jobs to catch an edit that hides its time on purpose.

## Why no refusal is left

After the edit, the file's bytes, size and time of modification are those of a run in which the two appends landed in the other order. Linux does not tell an appending writer where its bytes went, once another has
written too. Only the time of change differs, and `ln` or `mv` moves that alike. A hash that is taken once the writers have rested would read every shared log again in each interval, and still miss an edit before the rest.
No bytes are lost: both lines are the job's own, and the replay writes them again.
