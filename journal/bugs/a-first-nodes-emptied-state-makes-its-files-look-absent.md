# After a first node's agent restarts with emptied `--state`, its temporary files silently look absent to moved ranks

- Status: fixed
- Test: `tests/bugs/files/temporary/a-first-nodes-emptied-state-makes-its-files-look-absent`
- Rank: 2 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: An agent's restart leaves ranks running, even with emptied `--state`; a duplicate name exits; a panic exits 101. Read ones follow up to 64 MiB, staged ones up to 8 MiB and 256 names; using one that stayed stops the job by name. A script's change to a temporary file that a moved rank uses stops the job before its next image or exit counts.
- Shows: the rank gets `ENOENT` for a script's file, with status 0. Deliveries to that node are refused too
- The tester's cause: the ticket's key went with the state. `agent/src/services/temporary.rs:98` answers a bad ticket with an empty report, which `guard.rs` takes for nothing to check
- The tester's remedy: "cannot tell" must stop the rank; issue tickets that outlive the state
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the key of tickets was random, and lay only in the state directory
- Fix: it is derived from the agent's name and private key
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
