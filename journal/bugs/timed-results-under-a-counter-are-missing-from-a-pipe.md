# Timed results that come under a counter are missing from a pipe after a replay

- Status: fixed
- Test: a row of `tests/bugs/recovery/snapshots/pipes-lose-or-repeat-lines-after-a-rollback`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault, standard output that is a pipe or a shared file and is not standard error too, and timed results that change places in the replay. Either each follows a counter and only a fraction
  names it (`result 5: alpha 0.25 took 1.3 s`), or it is the only one that its worker prints in the replay and after
- Promise: R1, R15
- Shows: `result of task 0.1` is there twice. `result of task 0.2` is only on standard error, after a note, and the status is 0.
- Found by: a fixer (a model), as what [the fix for plain lists](timed-results-named-by-a-fraction-are-missing-from-a-pipe.md) leaves

## Why it is open

Two demands contradict each other. Let the old line be `5 0.25 1.3`, and the replay `5 0.50 1.4`, `6 0.25 1.2`. If the columns are a count, a parameter and a time, the first new line must be printed.
If they are a step and two timers, it must not. The bytes are the same.

| Option | Why not |
|---|---|
| Print every line that differs | Loses nothing, but every timed log has its replayed steps twice. The independent check rejects that: its lines are `RANK NUMBER LENGTH TEXT`, with another length in a replay. `2>&1` gives a user this behaviour |
| Hold output back until no rollback can reach it | Exact, but a log would be as late as home's copy of a snapshot is old, which may be an hour |
| Fail the job if a line stays withheld | Fails every timed model that is piped and loses a node |

## The same doubt without a time

- Results under a counter that only a duration names (`dt 30 s`) are taken for a timer's readings if they recur 8 times, or if some old one never comes again.
- A reading with no unit of time (`iterations 31`), or one of several in a line, is taken for a result. A new step's line is skipped for an equal old one that the replay has not written. Printing it [doubled a farm's results](an-untimed-farms-piped-results-are-counted-twice.md).
  `the_steps_after_a_replay_keep_their_readings_that_have_no_unit` shows it, and is expected to fail.
- So is `so_has_one_in_which_a_worker_overtakes_another`: in 6 of 200 seeds a farm's result comes twice, since it must be judged while its first writer is still on its old course.

## How it ended

The code that matched lines by their words is gone. [A pipe now gets a line once a snapshot covers it](pipes-lose-or-repeat-lines-after-a-rollback.md).
