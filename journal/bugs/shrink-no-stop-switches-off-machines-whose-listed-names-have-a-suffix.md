# `shrink --no-stop` switches off machines whose listed names have a DNS suffix

- Status: fixed
- Test: `tests/bugs/operations/fleet/shrink-no-stop-switches-off-machines-whose-listed-names-have-a-suffix`
- Rank: 2 (model-labelled)
- Group: rentals
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: plain use
- Promise: The old manual's `nodes.md`: no stop with `--no-stop`; an agent's suffix may differ from the listed name's
- Shows: `shrink --no-stop` exits 0, and `supply` stops the machines a second later, with whatever is on their disks.
- The tester's cause: membership/src/offer.rs:202 removes the agents' ids from `rented`, which has the cluster file's ids (read). coordinator/offers.rs:53,64 compare the two kinds too.
- The tester's remedy: Log a rental with both names, or give a machine one id.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: `--no-stop` returns the rentals in its commit, by the cluster file's names. See [the design](../last-copies-and-rentals.md).
