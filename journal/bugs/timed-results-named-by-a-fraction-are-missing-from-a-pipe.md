# Timed results that only a fraction names are missing from a pipe after a replay

- Status: fixed
- Test: a row of `tests/bugs/recovery/snapshots/pipes-lose-or-repeat-lines-after-a-rollback`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault, standard output that is a pipe or a shared file and is not standard error too, and results that change places in the replay. They are named only by what looks like a measurement
  (`alpha 0.25 took 1.3 s`, `tas.1999.01.nc`), or by their first word while another word differs too (`17,worker3,1.3`). A worker that prints only one result in the replay and after can also lose it.
- Promise: R1, R15
- Shows: `result of task 0.1` is there twice. `result of task 0.2` is only on standard error, after a note, and the status is 0.
- Found by: a fixer (a model), as what [the fix for other farms](timed-results-that-change-places-are-missing-from-a-pipe.md) leaves

## Fix

A line whose other words were an old line's was always taken for its second version, though those words might be common to every result. It is now printed once they are seen to name no single line.
Lines that part at their first word were never refuted by what follows, and now are like any others. [Matching replayed output](../matching-replayed-output.md#lists) has the rule and the counts.

- Wrong guess: that such a farm looks like any timed log. It looks only like a log that does not number its steps.
- Cost: such a log (`Timing for main: 1.3 s` and nothing else) has its replayed lines in both versions, and so has a result whose line begins with a clock. `run` keeps 32 bytes for each line since the snapshot, and kept 24.
- Tests changed: four in `run/output/tests.rs` had lines with no word in common stand for two versions, as `t1` and `u1`. One of them now expects those lines printed, and the others have lines that are alike.
  The log with no step number in `comparison.rs` must now only lose nothing.
- Left: [results under a counter, and a worker's only result](timed-results-under-a-counter-are-missing-from-a-pipe.md).

## How it ended

The code that matched lines by their words is gone. [A pipe now gets a line once a snapshot covers it](pipes-lose-or-repeat-lines-after-a-rollback.md).
