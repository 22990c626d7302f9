# A new file above the job's directory rules out its rollback, since Causeway's own listing counts as the rank's

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-new-file-above-the-jobs-directory-rules-out-its-rollback`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: You may bring new files that the job has not asked for, and `--dry-run` changes nothing.
- Shows: A home rank keeps a file open that it has replaced, and that has a second name. After `grow --dry-run`, another process makes a file in a directory above the job's. At a loss the rollback is refused for that file, or for any other new name up to the top of the disk, and the job ends with 75. The console's own periodic survey has the same effect as the dry run.
- Cause: `has_name` (crates/library/checkpoint/src/descriptors/mod.rs) calls `kept_names`, which lists every directory above the file. It runs in the watched rank, so the keeper notes those listings as inputs (read).
- Repeats: 3 of 3 at 94d73697; the control is right.

## The fix

The cause was right. Those listings now pass the filter. That alone would have been wrong: the keeper had hidden the stores from them, and had already left the journal's names out of the link count, so
they would have been taken off twice. The library now trusts a count that the keeper has lowered, and counts by itself only otherwise.
