# A resumed rank overwrites what was added to its open output file while it was suspended

- Status: fixed
- Test: `tests/bugs/recovery/kept/resume-overwrites-what-was-added-to-an-open-output-file`
- Rank: 1 (model-labelled)
- Group: identity
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Other processes' changes stay; a byte that no recorded call wrote rules the rollback out. A rollback destroys no bytes: they go, synced, to `undone-N`, until rewritten equal; `run` prints where. A damaged directory, too few holders or a stopped rollback makes `resume` exit 1 with the cause and no file changed.
- Shows: Status 0, and an appended `checked by hand` becomes `d by hand`. A file that was emptied gets NUL bytes. A refusal was due.
- The tester's cause: A file that is open only for writing is known by its inode number alone (undo/src/open_files.rs:27, mover/src/manifest.rs:77). The rank writes at its old offset.
- The tester's remedy: Record size, change time and handle of every open file at the snapshot, and refuse on any difference.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: `resume` compares the size and last bytes of each file that is open at an offset. See [planned rollbacks](../planned-rollbacks.md).
