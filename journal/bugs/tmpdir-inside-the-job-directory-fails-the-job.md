# With `TMPDIR=$PWD/tmp`, a cloud rank's first temporary file fails the job

- Status: fixed
- Test: `tests/bugs/files/temporary/tmpdir-inside-the-job-directory-fails-the-job`
- Rank: 1 (model-labelled)
- Kind: broken promise
- Takes: plain use
- Promise: V1, V13, R1 (the old manual's `moving.md`: the temporary directories are taken "without the job's own directories")
- Shows: `TMPDIR` is a folder of the job's directory, and a rank that started in or moved to a cloud writes a file there after the automatic first snapshot. Nothing is faulted. Expected: status 0. Got: ".../tmp/.causeway-job-*/made/...: the job fails, since a remote rank tried to use a path that is not served; run with --files ...", and status 1 at the end of the run. Any rollback is refused too ("its change ... could not be recorded").
- Repeats: 3 of 3 runs, and 1 of 1 with a moved rank; the control (`TMPDIR` beside the job's directory) is right in 3 of 3.
- The tester's cause: crates/state/temporary/src/directories.rs:36 counts a named directory as temporary if it lies deeper than the job's, though in a cloud it is served from home. The keeper then writes its own journal (journal.rs `write`) into `.causeway-job-*` through the mount, which home refuses to remote ranks and blames on the program (read).
- The tester's idea for a fix: leave a `TMPDIR` or `--scratch` that lies in one of the job's directories out of `named` (agent/src/job/temporary.rs:37) and out of `exempt` (watching.rs:32), so that the undo journal covers it.
- Found by: the rollback tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: `run` leaves a `TMPDIR` or `--scratch` that lies in a served directory out of the scratch directories, so all their users agree. Its files are home's, under the undo journal.
- Cost: Such files cross the link, as they did.
