# A cut of 20 s makes the console undo a good `grow`

- Status: fixed
- Test: `tests/bugs/migration/moves/a-short-cut-makes-a-good-grow-go-back`
- Rank: 2 (model-labelled)
- Group: clocks
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A `grow` that leaves the job under 91% of its speed goes back, unless `--stay` or `--spread`. Once any fault ends, the job goes on and can be resized.
- Shows: The job ran faster after `grow`. Once the cut has healed, the console sends it home "because `grow` made it slower". The burst is over, and its machines run on.
- The tester's cause: resize/src/review.rs:78 divides by wall time, in which the ranks waited for the cut. It watches for five minutes.
- The tester's remedy: Discard readings that span a cut, or any time without a leader or relay.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: as the tester said
- Fix: the review starts afresh after a cut
- See also: [the design](../limits-that-count-no-cut.md)
