# A second `suspend --to` exits with 0, and writes nothing to its directory

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-second-suspend-succeeds-and-writes-nothing-to-its-directory`
- Rank: 3 (model-labelled)
- Group: answers
- Found by: a tester (a model)
- Promise: status 0 means done (the old manual's `commands.md`).
- Shows: two commands suspend one job at once. Both exit with 0 and print the first one's directory, and the second's does not exist. Seen once: the loser says "The job runs on" of a job that is suspended.
- Cause: (read) `crates/tools/cli/src/suspend.rs` takes any kept directory of the closed job for its own success.
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: `suspend --to` fails if the job was kept anywhere else, and names that directory.
