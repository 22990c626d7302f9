# Timed results that only a fraction names are missing from a pipe after a replay

- Status: open
- Test: `tests/bugs/rollback/timed-results-named-by-a-fraction-are-missing-from-a-pipe`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault, standard output that is a pipe or a shared file and is not standard error too, and results that change places in the replay. They are named only by what looks like a measurement
  (`alpha 0.25 took 1.3 s`, `tas.1999.01.nc`), or by their first word while another word differs too (`17,worker3,1.3`). A worker that prints only one result in the replay and after can also lose it.
- Promise: R1, R15
- Shows: `result of task 0.1` is there twice. `result of task 0.2` is only on standard error, after a note, and the status is 0.
- Found by: a fixer (a model), as what [the fix for other farms](timed-results-that-change-places-are-missing-from-a-pipe.md) leaves

## Why it is open

Such lines look just like a timed log's, whose second versions must stay off standard output. [Matching replayed output](../matching-replayed-output.md) has the proof, and counts for the rules that were tried.
The one that saves most of these results doubles most of a log's replayed steps, and printing both versions always failed the independent check. Holding output back until no rollback can reach it may take an hour.
