# A move puts a rank's private temporary files into another user's directory, who reads and replaces them

- Status: fixed
- Test: `tests/bugs/files/temporary/moved-rank-keeps-its-files-in-another-users-directory`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (another user of the target node, who has seen the directory's name in /tmp on the source)
- Promise: S11; the old manual's `moving.md`, Temporary files ("with its mode")
- Shows: a rank has a file in a directory of mode 700 from `mkdtemp`. Before the move, user 54321 makes a directory of that name on the target, with mode 777. Expected: the move is refused, as for a file that is in the way. Got: "done"; the other user reads the rank's file and replaces it, and the rank computes on with their data and exits with 0.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/library/checkpoint/src/temporary/placing.rs:90: every directory has the same stamp, so one that is there counts as alike, and is accepted whoever owns it; `is_own` only decides whether to set its mode. `finish_directory` drops the failed `chmod` (read).
- The tester's idea for a fix: refuse a directory or file that another user owns where the original was the user's, and check the parents that `make_and_lock` finds. A rollback onto another node takes the same path. The other user could also leave links there for the rank's next writes.
- Found by: the guards tester (a model)

## The fix

- Cause: As the tester read it: a directory that was there counted as alike, whoever owned it.
- Fix: An image says from which directory on each path was the user's. If any of that is another user's on the target, the move is refused by name, and a rollback tries another node.
- Cost: One `lstat` for each directory above a carried file.
