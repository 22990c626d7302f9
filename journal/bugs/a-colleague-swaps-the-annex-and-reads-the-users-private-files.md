# A colleague who replaces the journal's annex gets links to private files

- Status: fixed
- Test: `tests/bugs/security/users/a-colleague-swaps-the-annex-and-reads-the-users-private-files`
- Rank: 1 (model-labelled)
- Group: trust
- Found by: a tester (a model)
- Kind: security
- Trigger: unusual
- Promise: Other local users cannot reach state, sockets or `.causeway-job-*`, take their names first, or drain a node.
- Shows: the job renames a file in the user's directory of mode 700. A colleague reads it through their own directory, put in the annex's place
- Cause: crates/state/undo/src/keeping.rs puts the annex in the highest writable directory, often the whole group's. Line 43 reuses it by path, and checks its owner only once
- The tester's remedy: hold stores by descriptor, and put none where another user can rename it
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a file is linked only into a directory that is held by descriptor, is the user's, and has mode 700. Otherwise the job makes another annex. See [trusting directories](../trusting-directories.md)
