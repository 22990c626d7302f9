# A typo in home's `generation` shuts the whole cluster out for good

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-typo-in-homes-generation-shuts-the-whole-cluster-out-for-good`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: unusual
- Promise: Relays reread the cluster file within a second and ignore a bad one; mistakes give their line; CRLF and a BOM pass. Home cannot be revoked; certificates never expire; metrics are open locally; console certificates collide once in a million.
- Shows: One relay reads `generation = 11` for home, for seconds. All home's credentials are revoked. Mending the file and restarting every host does not help: the relay exits, asking for credentials that `revoke` refuses to make.
- The tester's cause: core/cluster/src/rules.rs has no rule for it; mesh/src/roster.rs:168 raises it, and relay/src/generations.rs stores it.
- The tester's remedy: Never raise home's generation, and call any but the credentials' own a mistake.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2
- Fix: a generation above 1 for home is a mistake in the file. No host raises home's on another's word, and a relay ignores one that it has stored, so a cluster that was shut out comes back.
