# A colleague's failed `resume` removes the kept directory and locks its owner out

- Status: fixed
- Test: `tests/bugs/security/users/a-colleagues-failed-resume-takes-the-kept-job-from-its-owner`
- Rank: 3 (model-labelled)
- Group: trust
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: unusual
- Promise: A damaged directory, too few holders or a stopped rollback makes `resume` exit 1 with the cause and no file changed. If no node can restore a rank, the directory stays usable; once ranks run, it and every copy are spent.
- Shows: the user opens a kept job to the group. The colleague's `resume` fails with 75, and leaves a copy that only they can read and cannot resume. The owner's has gone
- Cause: crates/state/undo/src/journal.rs:241 checks the journal's owner only after undoing. The job is kept anew, and crates/daemons/console/src/kept.rs:239 removes the original
- The tester's remedy: refuse another user's job when it is opened
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: another user's directory or journal is refused when it is opened. See [trusting directories](../trusting-directories.md)
