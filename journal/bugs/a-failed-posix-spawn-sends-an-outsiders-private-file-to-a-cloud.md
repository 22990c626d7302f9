# A failed posix_spawn sends an outsider's private file to a cloud

- Status: fixed
- Test: `tests/bugs/security/clouds/a-failed-posix-spawn-sends-an-outsiders-private-file-to-a-cloud`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case: a file action names another process's private scratch file, the spawn never opens it (O_EXCL, or an earlier action fails), and the rank moves
- Promise: V13, and the old manual's `moving.md`: a private temporary file follows only a rank that has used it
- Shows: the cloud node has the content of a file of mode 600 that the job has never opened. After a failed open with O_EXCL it has not.
- Repeats: 2 of 2. The control passes.
- The tester's cause: `posix_spawn_file_actions_addopen` notes the name as written when the action is added, whatever becomes of the spawn.
- The tester's idea for a fix: keep the names with the actions, and note them once posix_spawn has succeeded. At least skip an existing name under O_EXCL.
- Regression: yes, from 7448187c. e5adb7ec and 3256a696 pass.
- Found by: a review tester (a model)

## The fix

Only a name that is free, and that the action would create, is noted. A staged file that a file action overwrites stays behind if it is private or large, and using it stops the job.
