# Which endings keep a job

## The problem

Testers (models) lost a whole, safe snapshot in nine ways: a closed pipe, a full disk, a guard's stop, a refused rollback whose copy failed, a holder that was restarting.
All had one cause. `Job::end` dropped the snapshots, and four endings were excepted.

## The rule

Every ending shelves the job, except success, `cancel` and the program's own failure (`Job::was_cut_short`).

- A refused rollback shelves too, and is gathered afterwards. Its own copying path is deleted, and with it a deadlock against `suspend`.
- A failed use of a file ends a job that has a snapshot at once. Had it run on, a later snapshot would have held the damage, and `resume` would have succeeded.
- A rank that a stray `SIGKILL` or `SIGTERM` ends did not fail by itself, so the job is kept. Its status stays 137 or 143: a script that resumes at 75 would run out of memory for ever.
- `cancel` gives a shelf up. `cancel --force` does not while the job is still ending, since that is the only way to stop waiting for a dead cloud.

A failed restart says whom it counts against.

| Blame | Means | Then |
|---|---|---|
| Image | Every holder has answered, and they lack it | The older snapshot, or the shelf |
| Node | No room, or a holder's stream broke for two minutes | Another node. With none left, the shelf |
| Either | The image was whole, and made no rank | The older snapshot once three *holders*, or all nodes, have failed |
| Neither | An agent restarted | The same again, uncounted |

## Options

| Option | Verdict |
|---|---|
| New events for each ending | Deaths reach `end` from three events. One missed is a lost job |
| Change what the old events do | An old log's statuses would change on replay |
| A job records the log's format at its creation | Chosen. One field serves every such change |
| Never fall back to home's copy | A cloud's images that home's processors cannot run would stop a job that can go on |

## Wrong guesses

- *The restarting holder needs only a patient fetch.* It still failed. The leader gave the silent holder up early, trusting the other, which had come back with an empty disk.
  During a rollback a restarted holder no longer counts towards sparing another, and a shelf lists the holders that the rollback began with.
- *Only a holder that is cut off misses the shelf.* Once the simulator judged by its disks, 7 of 2,000 seeds lost an image with no fault at all: the event that shelved a job also let go of its holders without ranks.
- *The old check would notice a snapshot that a full disk spent.* The planted bug passed 10,000 seeds, since any loss of power excused it. Its own check finds it in a second.

## Cost, and what is left

A killed or stopped job now leaves a directory as large as its memory. A silent holder in a rollback may be waited for for the whole node time-out.
`causeway-sim --mishaps` has shelves, full disks, refused rollbacks and failed streams. It does not run `resume`: it checks that the images which `resume` needs are on some disk.
