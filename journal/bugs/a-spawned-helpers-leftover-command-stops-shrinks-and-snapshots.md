# A spawned helper's leftover command stops shrinks and snapshots

- Status: fixed
- Test: `tests/bugs/migration/moves/a-spawned-helpers-leftover-command-stops-shrinks-and-snapshots`
- Rank: 2 (model-labelled)
- Kind: refused shrink, hung command, and a job that cannot outlive a node
- Takes: no fault: a spawned rank in a cloud exits with 0 and leaves a monitor or an agent
- Promise: "Children that then finalise exit at once, and free their nodes" (the old manual's `elastic.md`); R1
- Shows: `shrink --deadline 30` is refused at once: "east-1 cannot be released, since it would still hold a rank". `snapshot` hangs with no word. That lasts up to 600 s for `vmstat 5 >/dev/null &`, and 20 s for each helper with `LEFT='ssh-agent >/dev/null'`. When I switched east off meanwhile, the job failed for lack of a snapshot. The fix's page records only the lack of snapshots
- Repeats: 3 of 3 on c8f6a766, one of them with ssh-agent. The control passes
- The tester's cause: the helper stays a departing member until its commands are gone. `hurry_commands` knows only `Change::Leave`, and a shrink, drain or snapshot does not hurry it
- The tester's idea for a fix: give a rank's commands 20 s at most while the job runs on, and let a shrink wait for a departing member until its deadline
- Regression: yes, from 2de3da2a. e5adb7ec passes
- Found by: a review tester (a model)

## The fix

The wait is undone for spawned ranks: their commands get 2 s again, and are now named when they are killed. With 20 s, a job that spawns in each step could still have no snapshot.

## How it ended

By [the rule on endings](../endings.md), a spawned rank's commands get 20 s, and killing one fails the job. The script says `--kill-leftovers`.
