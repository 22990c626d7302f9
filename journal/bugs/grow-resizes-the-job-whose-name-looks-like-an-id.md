# `grow` resizes another job than the one named, when jobs are called j1, j2, ...

- Status: fixed
- Test: `tests/bugs/operations/fleet/grow-resizes-the-job-whose-name-looks-like-an-id`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (names such as j0, j1, j2, which are seldom the jobs' own ids)
- Promise: O2, E2, O10
- Shows: job "j2" has the id j1, and job "j1" has the id j2. Expected: `grow j2 east --wait 5` moves ranks of "j2". Got: `done`, exit 0, and the ranks of "j1" are in the cloud, while "j2" is still at epoch 0. A `start` command in the cluster file has the effect of `--wait`.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: commands fetch a job again by printing its id (crates/tools/cli/src/resize.rs:290), and crates/control/membership/src/registry.rs:221 takes that for a name first, even an ended job's (read).
- The tester's idea for a fix: a request that looks up by id. The same is in resize/turn.rs:35, start.rs:56, reunion.rs:42 and drain.rs:78 (spot warnings go unheeded), fleet/drain.rs:115 and :146, run/detach.rs:60, and run/daemon.rs:112 (standbys follow the wrong job).
- Found by: the operator tester (a model)

## The fix

- Cause: commands printed an id and looked it up as a name.
- Fix: the user's word is resolved once. All later look-ups use `Request::Job`, which takes the id.
