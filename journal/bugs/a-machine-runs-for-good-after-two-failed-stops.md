# A machine runs for good after two failed stops

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-machine-runs-for-good-after-two-failed-stops`
- Rank: 2 (model-labelled)
- Group: rentals
- Found by: the simulator
- Promise: `supply` stops the machines that it has started (the old manual's `offers.md`).
- Shows: after two refused stops a new `supply` never tries a third.
- Cause: (proved) the second failure found the node drained, took that for an operator's drain, and struck out the mark of the first. `supply` leaves such a machine to the operator.
- Fix: the mark stays, under a token that no command has, so neither's late word opens the node.
