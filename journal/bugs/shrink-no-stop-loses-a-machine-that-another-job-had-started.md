# `shrink --no-stop` gives 0, and another job's `supply` switches the machine off

- Status: fixed
- Test: `tests/bugs/operations/fleet/shrink-no-stop-loses-a-machine-that-another-job-had-started`
- Rank: 3 (model-labelled)
- Group: rentals
- Found by: a tester (a model)
- Promise: The old manual's `nodes.md`: `shrink` stops the nodes that it releases, "unless `--no-stop` is given".
- Shows: Job a started the machine, and has since shrunk off it. Job b leaves it with `--no-stop`, and it is stopped seconds later.
- Cause: A plain `shrink` now leaves its released nodes rented until they are stopped, and `FixAndReturn` strikes a rental only from the shrinking job's own offer (read).
- Repeats: 2 of 2 at 85f2a334; the control is right, and so is 953f10fe.
- Fix: the machine is struck from all offers.
