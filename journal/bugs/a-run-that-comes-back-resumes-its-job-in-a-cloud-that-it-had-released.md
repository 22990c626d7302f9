# A `run` that comes back resumes its job on cloud nodes that `shrink` had called free

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-run-that-comes-back-resumes-its-job-in-a-cloud-that-it-had-released`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: a job uses a cloud's node only when a command offers it, and a released node may be switched off (the old manual's `nodes.md`).
- Shows: a job starts with `--on home:2,east:2`, and is shrunk off east. `run` is stopped for 30 s, as by Ctrl-Z, and continued. It puts two ranks back on east's nodes, with no word of that.
- Cause: (read) `resume --as-before` takes the first command line's placement, and not the job's last (`KeptJob::adapt`). So it would also exit with 1, and not 75, if those nodes were off or drained.
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: `hosts::as_before` takes the nodes and the allocation from the job. A rank whose node is off, drained or was only offered by `grow` goes to the emptiest of the job's nodes at home.
