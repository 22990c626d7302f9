# The user's link to an input in home's $TMPDIR looks absent to a rank that starts in a cloud

- Status: fixed
- Test: `tests/bugs/files/temporary/users-link-to-an-input-in-tmpdir-looks-absent-in-a-cloud`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A cloud rank finds at a path what it would find at home, or `run` names the path and does not exit with 0. The user's links lead to home's targets.
- The tester's cause: `leads_through_scratch` in crates/state/files/src/home/links/foreign.rs makes home pass over such a link, and the node follows it into its own empty scratch directory. The old manual's `paths.md` says that a link to a file in /tmp or /var/tmp at home fails the job, but nothing does that for $TMPDIR (read).
- The tester's idea for a fix: fail the job by name when a rank follows an unmarked link to a file that exists in home's scratch directory and not in its own. At the least, name such links as the job starts.
- Shows: the user links `restart` to $TMPDIR/inputs/restart, on home's scratch disk. A rank that starts in a cloud tests for it, finds nothing, and makes a cold start, with status 0 and no word from `run`. If that directory is not $TMPDIR, it reads the file. A rank that moves there instead is given the file or stopped.
- Repeats: 4 of 4 runs at f683c38; the control is right. The release 4d4e689 has it too.

## The fix

- Cause: as read.
- Fix: home tells the mount that the link leads to something in its scratch directory. If the node lacks that, following the link fails the job with the path, and `--files` serves it.
- Not taken: failing at home, as for `/tmp`. That would stop `ls -l`, a link to `$TMPDIR` itself, and a moved rank whose file came along.
- Left: below a directory that the node has too, such as `$TMPDIR` itself, a rank finds the node's own files, as it does by the direct path.
