# `attach JOB >FILE` exits with 0 though most of the output was not saved

- Status: fixed
- Test: `tests/bugs/operations/jobs/attach-exits-with-zero-though-the-output-was-not-saved`
- Rank: 1 (model-labelled)
- Kind: false success
- Takes: an ordinary fault (a full disk or quota under FILE)
- Promise: O6, O2 (the old manual's `detached.md`: `attach` "prints all output so far"). `run` exits with 1 in the same case
- Shows: a detached job prints 100,000 lines, and FILE's disk has room for 12,774. Expected a non-zero status. Got 0, and a warning that blames the job's own directory. So `causeway attach j >out && rm -r .causeway-job-*` deletes the only whole copy. By the code, it is the same when the transcript cannot be read: a renamed directory, or a host that does not see it.
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: crates/tools/cli/src/run/detach.rs:168 turns every error but a broken pipe into a warning, and goes on to return the job's status (read). `print` there also prefixes write errors with the spool's path.
- The tester's idea for a fix: exit with 1 if output could not be read or written, unless the job's own status is non-zero, and name the stream that failed.
- Found by: the operator's-tools tester (a model)

## The fix

- Cause: every error but a broken pipe was a warning.
- Fix: `attach` exits with 1 at once, and says whether it could not read the stored output or write its own.
