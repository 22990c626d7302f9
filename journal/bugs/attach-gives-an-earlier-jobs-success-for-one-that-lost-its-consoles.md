# `attach` gives an earlier job's output and status 0 for a forgotten job that failed with its consoles

- Status: fixed
- Test: `tests/bugs/operations/jobs/attach-gives-an-earlier-jobs-success-for-one-that-lost-its-consoles`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A job's name means the newest job of that name, and `attach` gives all its output and its status, also after the end.
- The tester's cause: `find_finished` (crates/tools/cli/src/run/spool.rs) passes over each spool whose `input` is still there. Only a live console removes that, so a job that ended because the console and its standbys were lost never counts, and the one before it is taken.
- The tester's idea for a fix: Choose the newest spool of the name, whole or not. If it has no last entry, print what it has and exit with 1, as `attach` already does for one that is cut short.
The detached job `nightly` succeeds. The next one of that name fails when home's node loses power, and `attach` says so. After 256 more jobs
the registrars have forgotten both. `attach nightly` in the job's directory then prints the first job's output and exits with 0, with no note.
The failed job's output cannot be read by its path either: "no job is named".
It showed in 2 of 2 runs, and the control (the second job exits with 1) is right. The last release reads no forgotten job's output, and says so:
the false success came with the fix of `a-detached-jobs-output-cannot-be-read-after-256-later-jobs`.

The cause and the fix were as the tester said: `spool::find` takes the newest of the name, finished or not, and `attach` prints what it has and exits with 1. It costs nothing.
