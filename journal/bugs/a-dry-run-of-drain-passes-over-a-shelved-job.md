# A dry run of `drain` releases nodes that keep a shelved job, which the command does not

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-dry-run-of-drain-passes-over-a-shelved-job`
- Rank: 3 (model-labelled)
- Group: drain
- Found by: a tester (a model)
- Promise: The old manual's `nodes.md`: `drain` gives 0 if no job holds any of the nodes, and its `--dry-run` is as for `shrink`.
- Shows: The dry run gives 0 and lists the nodes under `released_nodes`. The command gives 4 with "jobs still hold 2 nodes". That does not settle by itself, it names no job, and `held_by` is empty in `status --json`.
- Cause: `holders` in the command's `drain.rs` reads only `held_by`, and a dry run skips `keep_free`, which also reads `keeps` (read).
- Repeats: 2 of 2 at 816ad26d; the control is right.
- Fix: the dry run is refused for such nodes, and both it and the command name the kept job.
