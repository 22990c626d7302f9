# A change of a cloud rank's mapped input silently spoils the safe snapshot

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-change-of-a-cloud-ranks-mapped-input-is-not-announced`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: What would stop a rollback is announced within seconds, and a new snapshot follows. The program may be rebuilt, and open inputs up to 1 MiB replaced; images leave 256 MiB of disk free.
- Shows: nothing comes in 30 s. At a later loss no node can restart the rank, and the job ends with 75. At home it survives
- The tester's cause: the journal has no answer for a cloud rank's private mapping. crates/daemons/agent/src/job/recovery.rs:61 should report it; why it does not was not traced (read)
- The tester's remedy: report every data mapping under home's name
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The survey for an image dropped served mappings before the agent reported them. They now count among the files that the rank can read. See [the design](../gaps-in-the-rule-on-inputs.md#what-was-not-seen).
