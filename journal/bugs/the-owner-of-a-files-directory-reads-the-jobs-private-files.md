# The owner of a `--files` directory gets links to the job's private files

- Status: fixed
- Test: `tests/bugs/security/users/the-owner-of-a-files-directory-reads-the-jobs-private-files`
- Rank: 1 (model-labelled)
- Group: trust
- Found by: a tester (a model)
- Kind: security
- Trigger: unusual
- Promise: Other local users cannot reach state, sockets or `.causeway-job-*`, take their names first, or drain a node.
- Shows: a job in a directory of mode 700 rotates its restart file. The colleague whose inputs it names reads that file
- Cause: crates/state/undo/src/writer.rs:220 records each change in the disk's first store by path order, here in the colleague's directory, who can replace it. Writers check no owner
- The tester's remedy: record a file in its own directory's store, held by descriptor; make no store in another user's directory unless the job writes there
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the disk's store is in the program's directory, and links go only into the user's own, by descriptor. See [trusting directories](../trusting-directories.md)
