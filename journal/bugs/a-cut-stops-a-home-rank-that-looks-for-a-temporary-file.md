# A cut stops a rank at home that sends nothing, if it looks for a temporary file

- Status: fixed
- Test: `tests/bugs/files/temporary/a-cut-stops-a-home-rank-that-looks-for-a-temporary-file`
- Rank: 3 (model-labelled)
- Kind: hang, until the cut heals
- Takes: an ordinary fault (a rank tests for $TMPDIR/STOP in each step, and its former neighbour is in a cloud that is cut off)
- Promise: C11
- Shows: expected rank 0 to work on, as in the release. It never moved and sends no message, but made fewer than ten steps of 0.1 s in 25 s.
- Repeats: 2 of 2 runs at 6e8b354; the control and the release are right.
- The tester's cause: `LocalJob::inquire` in the agent asks the nodes of all former neighbours about each temporary name that the rank has not written, and waits through a cut (read). The old manual's `moving.md` states this cost.
- The tester's idea for a fix: have a node tell the others when a rank makes a temporary name, so that absence needs no question. Otherwise record it as an exception to C11.
- Regression: yes
- Found by: tester-fixes3 (a model)

## The fix

The cause was as the tester read it. A node now leases its answer about one name to the rank's first node, and a keeper has that revoked before its rank writes the name (crates/state/temporary/src/lease.rs).
The tester's idea would have made every new temporary file in a cloud wait through a cut; see [the journal](../temporary-files.md#a-name-that-is-looked-for-at-every-step).

- Cost: one `stat` for each record that a keeper writes once a rank has moved. A rank that makes a leased name waits a round trip.
- The script now lets the rank take ten steps between the move and the cut. A first look cannot be answered in a cut, since the file may have been made before it. The script still fails on the unfixed build.
- Other tests: `a_name_that_a_rank_keeps_looking_for_is_not_missed_once_a_former_neighbour_makes_it`, and the unit test of `Leases`.
- Left: the first two looks at a name, the first in each epoch, a new name, a listing, and every look of a rank that has left its first node still wait through a cut.
