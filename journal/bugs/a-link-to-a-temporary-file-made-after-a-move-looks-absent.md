# Through a link in the job's directory, a temporary file that was staged after a move looks absent

- Status: fixed
- Test: `tests/bugs/files/temporary/a-link-to-a-temporary-file-made-after-a-move-looks-absent`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a job script stages a file while the job runs, and the rank uses a link to it)
- Promise: using a temporary file that stayed behind stops the job by name
- Shows: the moved rank started cold, and the job exited with 0. By its own name the file stops the job.
- Cause: the keeper does not follow links on the job's mounts, so only what was counted at the move is known behind one (read).
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

The fix of [a user's link to an input in `$TMPDIR`](users-link-to-an-input-in-tmpdir-looks-absent-in-a-cloud.md) closed this too, as CI noticed: the job fails by the file's name. The script is wrong at f683c38.
