# A rollback ends the job if cloud ranks are making temporary files, since its own teardown counts as irreversible

- Status: fixed
- Test: `tests/bugs/files/temporary/rollback-is-refused-when-cloud-ranks-are-making-temporary-files`
- Rank: 1 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: R1, R8
- Shows: cloud ranks make and remove a file of their own in `$TMPDIR` at each step. A node at home reboots. Expected: a rollback. Got: "something since the snapshot cannot be undone (rank 3: it changed spill.3, a temporary file that no snapshot holds)", or "... could not be recorded: No such file or directory", and status 1. The run is lost, and the cause that is named is false.
- Repeats: 5 of 5 runs (at the 1st to 4th loss); the control (no temporary files) is right in 2 of 2, with 16 losses. Seeded runs met it three times, twice at `shrink --abandon`. Ranks at home did not in 20 losses.
- The tester's cause: crates/daemons/agent/src/job.rs:184-185 (read). `disown` only queues Kill, and `stop_mount` (job/mount.rs:191 and :194) ends the mount and removes the view while ranks and keepers still run. A keeper's guard then cannot read or write its record (state/temporary/src/guard.rs `before_change`, `note`) and reports Irreversible. The console still hears the old timeline, and run/protection.rs `undo` gives up.
- The tester's idea for a fix: as for dying-ranks-false-lines-stay-on-standard-output, which has the same root: end the ranks before their mount. Note that real effects from before the Kill must still be heard.
- Found by: the rollback tester (a model)

## The fix

The same cause and fix as [the false lines](dying-ranks-false-lines-stay-on-standard-output.md): the view was taken from under a keeper that still ran, and its complaint was heard.
