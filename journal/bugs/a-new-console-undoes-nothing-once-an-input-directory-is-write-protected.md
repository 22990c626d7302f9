# After a `chmod` of an input directory, a new console's rollback undoes nothing

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-new-console-undoes-nothing-once-an-input-directory-is-write-protected`
- Rank: 1 (model-labelled)
- Group: stores
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. A console silent for 3 s is replaced: with no mounts nothing is lost or repeated; otherwise the job rolls back.
- Shows: a colleague write-protects their `--files` directory, and the console's node dies. Status 0, no warning, and `history` has some 50 steps twice
- Cause: crates/state/undo/src/places.rs:59 chooses the stores by what is writable now, and each console asks anew (crates/daemons/console/src/start.rs:176). All records were in the store that it leaves out (writer.rs:220)
- The tester's remedy: fix the list of stores at the job's start, and hand it to every console
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the first console chooses the stores, and hands the list on. See [trusting directories](../trusting-directories.md)
