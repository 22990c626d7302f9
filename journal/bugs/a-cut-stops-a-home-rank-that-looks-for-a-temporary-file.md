# A cut stops a rank at home that sends nothing, if it looks for a temporary file

- Status: open
- Test: `tests/bugs/moves/a-cut-stops-a-home-rank-that-looks-for-a-temporary-file`
- Rank: 3 (model-labelled)
- Kind: hang, until the cut heals
- Takes: an ordinary fault (a rank tests for $TMPDIR/STOP in each step, and its former neighbour is in a cloud that is cut off)
- Promise: C11
- Shows: expected rank 0 to work on, as in the release. It never moved and sends no message, but made fewer than ten steps of 0.1 s in 25 s.
- Repeats: 2 of 2 runs at 6e8b354; the control and the release are right.
- The tester's cause: `LocalJob::inquire` in the agent asks the nodes of all former neighbours about each temporary name that the rank has not written, and waits through a cut (read). docs/moving.md states this cost.
- The tester's idea for a fix: have a node tell the others when a rank makes a temporary name, so that absence needs no question. Otherwise record it as an exception to C11.
- Regression: yes
- Found by: tester-fixes3 (a model)
