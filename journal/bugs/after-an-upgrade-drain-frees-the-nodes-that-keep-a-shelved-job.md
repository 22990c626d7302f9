# After an upgrade, `drain` calls the nodes free that keep the only snapshot of a job that 953f10fe began

- Status: fixed
- Test: `tests/bugs/sites/upgrades/after-an-upgrade-drain-frees-the-nodes-that-keep-a-shelved-job`
- Rank: 2 (model-labelled)
- Group: lineage
- Found by: a tester (a model)
- Promise: CHANGELOG.md: "Jobs that 953f10fe has kept can be resumed". The old manual's `nodes.md`: "No command stops a node that keeps a shelved job".
- Shows: `status` says that the job is kept on its nodes for 72 hours, and `drain` prints `free to switch off` for them and gives 0. Once they are replaced, `resume` finds no image. `drain` answers the same for a job that still ran at the upgrade, and that the new release shelved. Needs 953f10fe in `$OLD`.
- Cause: `Job::keepers` is empty if `began_before_format_8`, so that old records keep their meaning. The leader's present answers use it too (read).
- Repeats: 2 of 2 at 816ad26d; the control is right.
- Fix: only the applying of records leaves an old job's keepers out. The leader's answers count them, and it puts none into a record of a stop.
