# After a rollback, a symbolic link or a named pipe that the job hard-linked counts one name too many

- Status: fixed
- Test: `tests/bugs/files/temporary/rollback-leaves-a-hard-linked-symbolic-link-one-name-too-many`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (a lost node, after `link`, `ln` or `cp -al` of a symbolic link or pipe that is older than the snapshot)
- Promise: The old manual's `undo.md`: a rollback takes the job's files back to the snapshot
- Shows: expected link counts of 2 and 2 after the replay. Got 3 and 3, and one more for each further rollback, with status 0.
- Repeats: 1 of 1 runs of the script, and 1 of 39 runs of random file calls compared with stock MPICH; the control shows it in 0 of 1
- Found by: a fixer (a model), with a tester's comparison against stock MPICH

## The fix

- Cause: a rollback moves each new name to `undone-N`, unless the records say that its file is older. A hard link records the shape of a regular file only. So the second name of anything else went on counting from there.
- Fix: what is no regular file and has other names is copied to `undone-N`, as from another file system, and its name is removed. A pipe or a socket holds nothing to copy.
- Not taken: a record of such files' shapes. Every reader of a shape takes it for a regular file's.
