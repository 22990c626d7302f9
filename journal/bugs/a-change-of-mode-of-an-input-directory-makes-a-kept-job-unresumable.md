# A colleague's `chmod g+w` of an input directory blocks `resume`

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-change-of-mode-of-an-input-directory-makes-a-kept-job-unresumable`
- Rank: 2 (model-labelled)
- Group: stores
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: plain use
- Promise: A directory may be moved, and resumes on other nodes, under empty registrars, or detached, with the first run's options. A damaged directory, too few holders or a stopped rollback makes `resume` exit 1 with the cause and no file changed.
- Shows: `cannot resume DIR: No such file or directory`, though nothing is missing
- Cause: crates/state/undo/src/places.rs:59 chooses the stores anew by what is writable, so `resume` surveys one that never existed (crates/daemons/console/src/kept/resuming.rs:182)
- The tester's remedy: use the list of stores that the kept directory already has
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: `resume` uses the stores that the job began with. See [trusting directories](../trusting-directories.md)
