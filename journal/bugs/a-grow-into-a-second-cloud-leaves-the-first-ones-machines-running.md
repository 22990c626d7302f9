# A `grow` into a second cloud leaves the first one's machines running

- Status: open
- Test: `tests/bugs/fleet/a-grow-into-a-second-cloud-leaves-the-first-ones-machines-running`
- Rank: 2 (model-labelled)
- Group: rentals
- Found by: a tester (a model)
- Promise: `supply` stops all machines that were started for the offer when the job ends (docs/offers.md). A table of commands is read only from the operator's own file (docs/nodes.md).
- Shows: One operator's file has east's commands, and another's has west's. Each grows the job. When it ends only west's machine is stopped. East's runs on, and `grow`, `run`, `status` and `report` say nothing of it.
- Cause: An offer has one supplier. The second takes over though it has no commands for east, and the first exits (`Supplier::serve`, in `crates/control/fleet/src/supplier.rs`). East's lost nodes then get no replacements either (read).
- Fix: None yet. Have a supplier for each domain, or say `NOT STOPPED` of the rentals that the new one cannot stop.
