# `resume JOB` in a copy of a run directory silently runs in the original

- Status: fixed
- Test: `tests/bugs/recovery/kept/resume-in-a-copy-of-the-run-directory-writes-into-the-original`
- Rank: 1 (model-labelled)
- Group: identity
- Found by: a tester (a model)
- Kind: false success
- Trigger: plain use
- Promise: A damaged directory, too few holders or a stopped rollback makes `resume` exit 1 with the cause and no file changed.
- Shows: after `suspend` and `cp -a first second`, `resume model` in `second` exits with 0. `second` gets no output and loses its kept directory. `first`, which was to be preserved or purged, has run to the end.
- Cause: crates/daemons/console/src/kept/shelved.rs:32 accepts the copied journal, and resuming.rs:109 enters the saved directory with no word.
- The tester's remedy: refuse a job found in a journal that is not at its recorded path; print where a resumed job works.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: `resume` refuses a copy of the journal, and names the directory in which the job ran. See [trusting directories](../trusting-directories.md)
