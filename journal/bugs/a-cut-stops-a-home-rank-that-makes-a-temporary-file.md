# A cut stops a rank at home that sends nothing, if it makes a temporary file

- Status: fixed
- Test: `tests/bugs/files/temporary/a-cut-stops-a-home-rank-that-makes-a-temporary-file`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: A domain works on internally while others cannot be reached (the old manual's `network.md`, Routes). The fixed a-cut-stops-a-home-rank-that-looks-for-a-temporary-file comes back by another road.
- The tester's cause: since fbdac31, `check_sharing` in crates/state/temporary/src/guard/sharing.rs asks the former neighbours' nodes before each new name, also the random ones of `mkstemp`, and waits through a cut (read). The old manual's `moving.md` states this cost.
- The tester's idea for a fix: for an exclusive create of a name that has never been asked about, run the call and tell the neighbours afterwards, and stop the job on a clash. Otherwise record it as a cost of that fix.
- Shows: rank 1 has moved to a cloud, which is then cut off. Rank 0 never moved and sends no message, but stands in `mktemp` until the cut heals. With no cut, each such file costs it a wide-area round trip.
- Repeats: 3 of 3 runs at 004ef4a; the control is right.
- Regression: yes. The build before (f683c38) and the release 4d4e689 are right.

## The fix

Part of the earlier fix is undone. An exclusive `open` with mode 0600, of a name with six letters or digits in a row, still asks, but does without the nodes that are cut off. That is how `mkstemp`, `mktemp` and Python's `tempfile` make files.

- Cost: it was a guess, and [two ranks won one lock](parted-neighbours-both-win-a-private-lock-file-in-a-cut.md). Notices have replaced it.
- Left: the round trip, the wait until the cut shows, and any other new name, such as `mkdtemp`'s, which waits through the cut.
