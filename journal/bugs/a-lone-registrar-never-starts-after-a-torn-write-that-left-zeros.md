# A lone registrar never starts again after a torn write that left zeros

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-lone-registrar-never-starts-after-a-torn-write-that-left-zeros`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: crash
- Trigger: ordinary fault
- Promise: A torn last write is dropped; a damaged lone log, another registrar's directory or a different set exits with the cause.
- Shows: The unconfirmed last write has its full length and ends in zeros, as a power cut can leave it. The registrar exits, and advises restoring or emptying a log that holds every decision. The script appends those bytes by hand.
- The tester's cause: registrar/src/format.rs:74 takes only a short frame for torn.
- The tester's remedy: A confirmed write is always followed by its seal, so drop a bad tail that has room for no second frame.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2
- Fix: a bad end is torn if it is no longer than its one frame. An end of nothing but zeros is torn too, unless it begins at a sector's edge, where lost sectors would look the same. That one is still refused.
