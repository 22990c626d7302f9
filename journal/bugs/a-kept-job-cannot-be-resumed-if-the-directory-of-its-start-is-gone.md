# A kept job with `--wdir` cannot be resumed if the directory that it was started from is gone

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-kept-job-cannot-be-resumed-if-the-directory-of-its-start-is-gone`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a fixer (a model), who looked for [this mistake](a-detached-job-ends-with-its-console-if-the-directory-of-its-start-is-gone.md) elsewhere
- Promise: A suspended job can be resumed.
- Shows: `resume` gives 1, with "cannot enter" a directory that no rank has used.
- Cause: It takes on the first `run`'s working directory, for relative names in that command line.
- Repeats: 1 of 1.
- Fix: If that directory is gone and is no program's, `resume` works in the job's undo journal.
