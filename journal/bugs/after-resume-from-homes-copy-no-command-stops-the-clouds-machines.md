# After `resume --snapshot`, the old job stays shelved, so no command stops or drains any machine with its nodes' names

- Status: fixed
- Test: `tests/bugs/operations/fleet/after-resume-from-homes-copy-no-command-stops-the-clouds-machines`
- Rank: 2 (model-labelled)
- Group: last-copy
- Found by: a tester (a model)
- Promise: The old manual's `nodes.md`: `shrink` stops the nodes that it releases; for a node that keeps a shelved job, "`resume` or `cancel` that first".
- Shows: The spot machines of a shelved job are gone, and it is resumed from home's copy. It grows onto new, empty machines, shrinks and succeeds. `shrink` gives 0 and leaves them running, `stop` gives 5, and `drain` at home 4. While the job runs, the advised `cancel` with its name would mean the live one.
- Cause: `try_to_gather` in kept/shelved.rs leaves the job shelved when it takes an older snapshot, and nothing unshelves it once the ranks run. Its `keepers` last 72 hours (read).
- Repeats: 2 of 2 at 85f2a334; the control is right. 953f10fe has no `--snapshot`.
- Fix: the leader takes a job off its shelf when it creates that job's successor.
