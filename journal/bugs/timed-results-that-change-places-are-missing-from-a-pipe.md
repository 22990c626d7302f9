# Timed results that change places in a replay are missing from a pipe

- Status: fixed
- Test: a row of `tests/bugs/recovery/snapshots/pipes-lose-or-repeat-lines-after-a-rollback`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault
- Promise: R1, R15
- Shows: [the same loss](results-with-a-time-in-them-are-still-lost-from-the-output.md) with `run | cat`. One result is there twice. The other is only on standard error, after a note, and the status is 0.
- Cause: any new line in an old one's place was taken for its second version.
- Fix: it is printed after all when other lines show that it is none. [Matching replayed output](../matching-replayed-output.md#refuting-a-second-version) has the rule, the options and the counts, which `run/output/comparison.rs` gives.
  The rule reads text by its looks, so [some farms still lose](timed-results-named-by-a-fraction-are-missing-from-a-pipe.md).
- Wrong guess: that the proof on that page left nothing to try. A reviewer (a model) pointed out that it rules out only "exactly once".
- Cost: a result that names its worker is there twice if another worker redoes it. So is a log's line with no step number, if a whole number with no unit differs in the replay, and one such line may come late.
  `run` keeps 24 bytes for each line since the snapshot, and kept 8.
- Found by: a fixer (a model), as a sibling

## How it ended

The code that matched lines by their words is gone. [A pipe now gets a line once a snapshot covers it](pipes-lose-or-repeat-lines-after-a-rollback.md).
