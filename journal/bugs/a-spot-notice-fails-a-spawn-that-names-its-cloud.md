# A spot notice fails a spawn that names its cloud

- Status: fixed
- Test: `tests/bugs/mpi/spawn/a-spot-notice-fails-a-spawn-that-names-its-cloud`
- Rank: 3 (model-labelled)
- Kind: job ends
- Takes: a spawn with the info key `domain`, and a notice on all of that cloud's running nodes
- Promise: at a spot notice "there is nothing to do" (the old manual's `a-day.md`); a spawn that finds only silent nodes waits 120 s (the old manual's `epochs.md`)
- Shows: "Spawn failed: domain east has no node for this job", and status 42. If the node dies with no notice, the spawn waits for its replacement and the job gives 0
- Repeats: 3 of 3; the control passes 3 of 3
- The tester's cause: `awaits_node` in the coordinator leaves out nodes that have drained themselves, though that mark ends at the next boot
- The tester's idea for a fix: Give a self-drained cloud the same 120 s
- Regression: no; 3256a696 does the same
- Found by: the operator tester (a model)

## The fix

The tester's cause was right, but the spawn fails already while the drained node is still on. A spawn with no node now waits for 240 s after a node of the domain has drained itself, which covers AWS's two minutes of notice, and for the usual 120 s once that node is silent.
An operator's drain still refuses it at once. `a_spawn_into_a_cloud_that_has_drained_itself_waits_but_not_for_ever` checks the limits.

Cost: a program that handles the error, and would spawn elsewhere, hears of it up to six minutes later.
