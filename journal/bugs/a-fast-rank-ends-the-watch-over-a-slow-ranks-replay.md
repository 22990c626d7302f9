# A fast rank ends the watch over a slow rank's replay

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-fast-rank-ends-the-watch-over-a-slow-ranks-replay`
- Found by: a tester (a model)
- Shows: a wrong answer with status 0. One rank wrote on past the lost course, the user edited a file of settings, and a slow rank then made anew from those a result that the user had seen. No release had the rule that did it.
- Fix: [each name must be reached](../validating-inputs.md).
