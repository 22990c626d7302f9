# A rollback brings back temporary files that another process has deleted

- Status: fixed
- Test: `tests/bugs/files/temporary/rollback-brings-back-temporary-files-that-another-process-has-deleted`
- Rank: 2 (model-labelled)
- Found by: a fixer (a model), when two labs shared one `$TMPDIR` and one of them got `EEXIST`
- Promise: A rollback undoes what the job did, and nothing else.
- Shows: after a snapshot, another process of the user's deletes its own small files in `$TMPDIR`. A node is lost, and they are back. It also happens in the `$TMPDIR` of `run` when `--genv TMPDIR` gives the job another.

## The fix

- Causes: `run` took every value of `TMPDIR` for a temporary directory, also an overridden one. And an image holds the user's small files there in case the rank wants them. A rollback put back any that had gone, since it could not tell who had removed it.
- Fix: Only the value that a program gets counts. A keeper marks such a file in the job's store when a rank first names it, and a rollback brings back only those that are marked.
- Cost: While a rank has such files that it has not used, its keeper resolves the path of each look. A change to a temporary file costs one more `lstat` and `readlink`, and a move up to 256 links.

| Way | Why not |
|---|---|
| Bring back what the journal says that the job has removed | A name has one record. Making the name again, or a rollback's own placing, overwrites it, and undoing that erases it |
| Bring back only what the job has removed or changed | A script may delete an input once the job has read it. The replay would silently go without |
| Leave it absent, and stop a rank that wants it | A listing of `$TMPDIR`, or a look for a flag that a script has taken away, would end the job |
| **A lasting mark for each use** | Chosen |

Taking an image opens each of these files, and `open` cannot pass the filter, so the second snapshot would have marked them all. The library spells those paths with a prefix that the keeper knows.

## How it ended

The mark for each use gave wrong answers of its own: a replay found a flag that a script had taken away. Once a rollback compared what the job had looked at, the objection to the second way was gone, since that replay is now stopped.
So only the job's changes and removals are marked. Everything still comes back if the node has restarted, since the directory then counts as another.
