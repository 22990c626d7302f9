# After a move, a link to another user's temporary file that stayed behind looks merely absent

- Status: fixed
- Test: `tests/bugs/files/temporary/link-to-a-temporary-file-that-stayed-looks-absent`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (an input that another user has staged in $TMPDIR, and a link to it in the job's directory)
- Promise: V14, V2, F15 (X23 excuses it)
- Shows: expected the file, or the job stopped by name, as when it is opened by its own name. Got a failed `fopen`, a cold start and status 0. With a file of the user's own the job is stopped rightly (tried once).
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/state/temporary/src/guard.rs:161 follows a link in the last part of a path only if `has_users_files` (left_behind.rs:36) (read; the two owners agree).
- The tester's idea for a fix: let the mount check a link's target against what stayed when it serves `readlink`, which costs no round trip.
- Found by: the known tester (a model)

## The fix

- Cause: As the tester read it.
- Fix: Links are followed also if another user's file has stayed in a directory that the job names. In a common directory such as `/tmp` only the user's own files count, since every node has others' there and each look may cost a round trip.
- Cost: One `readlink` for each path call of such a rank.
