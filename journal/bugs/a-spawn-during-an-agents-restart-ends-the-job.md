# A spawn that meets an agent's restart is refused at once, and ends the job

- Status: fixed
- Test: `tests/bugs/mpi/spawn/a-spawn-during-an-agents-restart-ends-the-job`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: an ordinary fault
- Promise: E16, E17 (the old manual's `epochs.md`, Faults: "A request meets a cut or a silent node: it waits, and is then refused. A spawn waits for as long as it takes")
- Shows: a job spawns a helper into east every half second. The agent of east's only node is down for 1.5 s, between two spawns. Expected the spawn to wait. Got "MPI_Comm_spawn: Spawn failed: domain east has no node for this job" and status 42, although no rank was lost and no time-out had passed. It needs every candidate node to be unlisted at once: a small domain, or agents that are restarted together.
- Repeats: 3 of 3; the control (no restart) is right 2 of 2.
- The tester's cause: crates/control/membership/src/coordinator/spawn.rs, `begin_spawn` (read). A relay unlists a node as soon as its link ends. A domain that is live and lists no node is a lasting refusal there, whereas `enlist` calls it passing and `plan_rollback` waits for unheard hosts. By the code a relay that has just started has the same window, as `lists_all_nodes` is not asked; that did not show in 8 tries.
- The tester's idea for a fix: return `Ok(None)` while there is no candidate and the domain has a silent node, or `lists_all_nodes` is false.
- Found by: the core tester (a model)
- Regression: no. Release 0.4.0 and 3256a69 have it.

## The fix

- Cause: as the tester read.
- Fix: a spawn with no candidate waits while the domain's relays may not list all nodes yet, or an undrained node there has been silent for under 120 s.
- Cost: a spawn into a cloud whose nodes have just been switched off fails up to 120 s later, and the job's other spawns wait behind it.
- What remains (read): a new leader does not know which nodes its predecessor saw, so it waits only 4 s for an agent that is down during the change.
