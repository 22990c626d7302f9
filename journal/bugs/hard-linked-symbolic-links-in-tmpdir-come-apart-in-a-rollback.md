# Two names of one symbolic link in a temporary directory come back from a rollback as two links

- Status: fixed
- Test: `tests/bugs/files/temporary/hard-linked-symbolic-links-in-tmpdir-come-apart-in-a-rollback`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case
- Promise: R1, V13 (temporary files follow with their hard links)
- Shows: a cloud rank makes a symbolic link in `$TMPDIR` and gives it a second name, as `cp -al` does. Its node is lost. Expected: `st_nlink` is 2. Got: the names are no longer one file, with status 0. This is minor, but a `rename` of one name onto the other then removes a name that it would have left.
- Repeats: 3 of 3 runs, and in four seeds of random file calls; the control (a regular file) is right in 3 of 3.
- The tester's cause: crates/library/checkpoint/src/temporary/saved.rs:242 (read). `find_hard_links` pairs only regular files, so each name of a symbolic link or named pipe is made by itself. Moves use the same code.
- The tester's idea for a fix: pair all but directories.
- Found by: the rollback tester (a model)

## The fix

- Cause: As the tester read it.
- Fix: All but directories are paired.
- Cost: None.
