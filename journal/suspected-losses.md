# Suspected losses around kept jobs and replays

A reviewer (a model) read the undo crate and the console's keeping at 4b822ed1. It reproduced nothing.

## Around kept jobs

| Where | What would happen |
|---|---|
| `console/src/kept/shelved.rs` | The newest snapshot's holders are silent during `resume`. It takes home's older copy with no word, clears the newer shelves, and repeats piped lines |
| The same | `run` dies after a snapshot is safe, and before it has released the lines that this covers. The handover has no output, so they never appear |
| `console/src/kept/handover.rs` | In a disk's outage the file of effects can be neither saved nor removed, and `resume` later trusts it |

## Around replays

All three were real. The tests of the first two fail on the old code. The third was plain from reading.

| What happened | Cure | Test |
|---|---|---|
| The user put a file in a directory that the job had made after the snapshot. A rollback put it aside until the next snapshot, and a job that looked for it meanwhile found nothing and went on | The file returns at the watch's next look after the directory is back, which is every 0.2 s for a small journal. A job that has asked for it, listed or renamed its directory, or taken its name by then has departed, and is kept for `resume --feed` | `a_job_that_misses_a_waiting_file_has_departed` |
| A rollback counted as done once its interval existed, and the lost course's answers were written into that afterwards. A console that died in between left a replay that nobody watched | The interval is built under another name, and one `rename` commits it | `a_rollback_is_never_seen_to_be_done_without_its_lost_course` |
| Records that could not be read at the job's end, as after a purge or on a full disk, counted as no departure. While the job ran they did no harm: the watch went on, and a rollback was refused | The job fails, and says why. Its files stay | `a_replay_whose_records_are_gone_is_not_trusted` |

Two more came up on the way:

- A console that finished another's rollback measured the lost course by files that had already gone, so the replay seemed to catch up early. The goals are now saved before the first change.
- If the job had made two directories of one name in turn, a waiting file could return to the first. Such a rollback is refused.

Returning a file from the writer, just before the job's own look, would spare the stop. It would cost every writer a listing of the store for each snapshot, and a cloud rank's look is only reported afterwards, so the check would still be needed.
