# A replay that read a replaced input succeeds if its journal cannot be read

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-damaged-journal-lets-a-replay-with-a-changed-input-succeed`
- Rank: 2 (model-labelled)
- Group: doubt
- Found by: a tester (a model)
- Kind: false success
- Trigger: unusual
- Promise: A replay that sees a changed input before catching up is kept for `resume --feed`, or fails.
- Shows: after `find . -xtype l -delete` the first day uses Tuesday's forcing, with status 0 and no warning
- The tester's cause: crates/daemons/console/src/protection/replay.rs:71 and :82 take an error from `departure` for no departure
- The tester's remedy: a replay that cannot be checked has departed: keep or fail the job, with the cause
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

An error in the watch counted as no change. A replay whose journal stays unreadable is now stopped with that cause. One whose journal has only given way on a full disk is still watched. See [the design](../gaps-in-the-rule-on-inputs.md#doubt).
