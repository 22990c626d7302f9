# On NFS, a home rank's own unlinked scratch file rules out the rollback

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-home-ranks-unlinked-file-rules-out-the-rollback`
- Rank: 2 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. What would stop a rollback is announced within seconds, and a new snapshot follows.
- Shows: after `open`, `unlink` and `fstat`, a lost cloud node ends the job with 75, unannounced: ".nfs0000... has been made, changed or removed by another process". There is none.
- The tester's cause: crates/state/undo/src/inputs/walk.rs (`of_descriptor`) notes the `fstat` as an input under NFS's hidden name, which goes when the rollback kills the rank. Only listings leave such names out (looks.rs:115).
- The tester's remedy: treat a `.nfs` name as no name, in the one place where the journal resolves descriptors.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: as the tester said
- Fix: NFS's hidden names are not noted as inputs
