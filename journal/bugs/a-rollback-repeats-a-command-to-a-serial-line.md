# A rollback silently repeats what the job wrote to a terminal line

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-repeats-a-command-to-a-serial-line`
- Rank: 2 (model-labelled)
- Group: unseen
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: unusual
- Promise: Sending or accepting outside, a named pipe, or a signal to an outsider rules a rollback out; `--may-repeat` lifts all but signals.
- Shows: the process at the other end gets the command twice. Status 0, no warning
- The tester's cause: crates/library/watch/src/call/contact.rs knows sockets and named pipes only, and decode.rs `write` passes over devices
- The tester's remedy: count the open of any device as a contact, but for a list of harmless ones
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

Devices were passed over. Opening one is now a contact, but for a list of harmless ones. See [the design](../gaps-in-the-rule-on-inputs.md#what-was-not-seen).
