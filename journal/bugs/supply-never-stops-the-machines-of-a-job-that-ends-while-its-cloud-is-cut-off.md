# `supply` never stops the machines of a job that ends while its cloud is cut off

- Status: fixed
- Test: `tests/bugs/operations/fleet/supply-never-stops-the-machines-of-a-job-that-ends-while-its-cloud-is-cut-off`
- Rank: 2 (model-labelled)
- Group: rentals
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: `supply` starts what is lacking, and stops its machines when lost, unneeded for a minute, or the offer or job ends; the latest takes over. No command stops a held node or one being started; an unconfirmed stop prints `NOT STOPPED` and exits 5.
- Shows: With the cloud's relay gone, `cancel --force` exits 0. No stop command is run, and nothing says so.
- The tester's cause: fleet/src/supplier.rs:81 passes over a domain whose relays do not list all its nodes (read).
- The tester's remedy: Run the stop whatever the link does, and report it as unconfirmed.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: `supply` notes `NOT STOPPED`, and stops them when the domain is back. It does not stop them blindly, since a cut is when data stays behind. See [the design](../last-copies-and-rentals.md).
