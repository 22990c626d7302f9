# Under packaged agents, a replay silently reads a changed input

- Status: fixed
- Test: `tests/bugs/security/users/under-a-service-account-a-replay-reads-a-changed-input-with-no-word`
- Rank: 1 (model-labelled)
- Group: unseen
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: What would stop a rollback is announced within seconds, and a new snapshot follows. A rollback runs only if every file-system answer since the snapshot (absence, path, `stat`, read, listing) still holds, feeds excepted.
- Shows: a home rank reads a table outside the job's directories, which is then edited. No warning comes, and a rollback changes the written result. Status 0
- The tester's cause: crates/daemons/agent/src/job/setup.rs:51 leaves a node that mounts the job's directory no store, so crates/state/undo/src/writer.rs:299 drops each note (read)
- The tester's remedy: send such a node's notes to the console
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

A keeper with no store dropped its notes. It now sends them to the console through its mount. See [the design](../gaps-in-the-rule-on-inputs.md#what-was-not-seen).
