# A `grow` into a second cloud leaves the first one's machines running

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-grow-into-a-second-cloud-leaves-the-first-ones-machines-running`
- Rank: 2 (model-labelled)
- Group: rentals
- Found by: a tester (a model)
- Promise: `supply` stops all machines that were started for the offer when the job ends (the old manual's `offers.md`). A table of commands is read only from the operator's own file (the old manual's `nodes.md`).
- Shows: One operator's file has east's commands, and another's has west's. Each grows the job. When it ends only west's machine is stopped. East's runs on, and `grow`, `run`, `status` and `report` say nothing of it.
- Cause: An offer has one supplier. The second takes over though it has no commands for east, and the first exits (`Supplier::serve`, in `crates/control/fleet/src/supplier.rs`). East's lost nodes then get no replacements either (read).
- Fix: a supplier that has no commands for some of the offer's machines does not replace one that runs. It stops its own domains' machines beside it, and takes over once the others are gone.
- Not chosen: a supplier for each domain, which needs new events in the log.
- Cost: until it takes over it starts nothing, so the second cloud's lost nodes are not replaced. Before, that held for the first cloud. A file with both tables has neither limit.
