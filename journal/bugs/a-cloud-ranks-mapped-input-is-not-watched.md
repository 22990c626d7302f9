# A replay silently reads a changed table that a cloud rank had mapped

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-cloud-ranks-mapped-input-is-not-watched`
- Rank: 1 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A rollback runs only if every file-system answer since the snapshot (absence, path, `stat`, read, listing) still holds, feeds excepted. A replay that sees a changed input before catching up is kept for `resume --feed`, or fails.
- Shows: the first day uses Friday's table, with status 0. With the rank at home the job is stopped
- The tester's cause: the journal has no answer for a cloud rank's private mapping. crates/daemons/agent/src/job/recovery.rs:61 should report it; why it does not was not traced (read)
- The tester's remedy: report every data mapping under home's name
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The survey for an image dropped served mappings before the agent reported them. They now count among the files that the rank can read. See [the design](../gaps-in-the-rule-on-inputs.md#what-was-not-seen).
