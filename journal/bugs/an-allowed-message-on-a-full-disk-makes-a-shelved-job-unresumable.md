# A harmless message, sent while the disk is full, silently makes the job unresumable

- Status: fixed
- Test: `tests/bugs/sites/disks/an-allowed-message-on-a-full-disk-makes-a-shelved-job-unresumable`
- Rank: 1 (model-labelled)
- Group: record
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A lost `run` shelves the job; one that returns resumes it, unless its input is an open pipe. Sending or accepting outside, a named pipe, or a signal to an outsider rules a rollback out; `--may-repeat` lifts all but signals.
- Shows: No warning. There is room again, `run` is lost, and `resume` says "cannot read effects: No such file".
- Cause: crates/daemons/console/src/kept/handover.rs:51 removes the file, and book.rs:157 discards the error with no retry of its own. With a live console, kept.rs:177 then fails the shelved job (read).
- The tester's remedy: Append effects into room that was set aside. Retry and warn after any failed save.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Fix: effects go into room that the record has set aside. See [the console's record](../the-consoles-record.md)
