# A replay on a filling disk is killed for a new file that has an old one's number

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-on-a-filling-disk-is-killed-for-a-new-file-with-an-old-ones-number`
- Rank: 2 (model-labelled)
- Group: given-way
- Found by: a fixer (a model)
- Promise: Only another process's change stops a replay.
- Shows: A replay removes 100 restart files, and the journal gives way. Of the 200 files that the job then makes, 39 get the freed numbers. The job stops with 75, because "another process has made or changed restart.10".
- Cause: The journal's link keeps a removed file's number from being used again, and two readers rely on that. `Past::find_strays` and `Records::source` both took the new file for the old one under a new name.

## The fix

Before the journal removes a file's last link, it removes the record of that file's first name. Neither reader follows a number that lacks one.

| Other way | Why not |
|---|---|
| Follow no renamed file once the journal has given way | A real change to an input that the job has renamed would pass unseen |
| Cut the file to nothing, and keep the link | A rank may still have it open |

A first script with one restart file passed without this fix, since one of the journal's own records took the number.
