# A job that one of Causeway's own guards stops loses its safe snapshot

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-guard-that-stops-a-job-deletes-its-snapshot`
- Rank: 1 (model-labelled)
- Group: ending
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: A job that cannot go on keeps its safe snapshot, unless cancelled or a rank failed; `run` and `status` say how to resume.
- Shows: A cloud rank writes outside the served directories. The job fails with "run with --files", and `resume j` finds nothing, though the snapshot would run to the end at home.
- The tester's cause: console/src/book.rs:194 logs a fault, for which membership/src/keeping.rs:67 hides every snapshot. A death that a guard causes counts as the program's.
- The tester's remedy: Shelve the job whenever Causeway itself stops it. Give `resume` a `--files`.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: As the tester says.
- Fix: A fault ends the job at once and shelves it, and a guard's kill is a cause of its own. See [the design](../endings.md).
