# A job with snapshots cannot remove a directory that `--files` names

- Status: fixed
- Test: `tests/bugs/recovery/undo/the-journal-keeps-a-job-from-removing-its-work-directory`
- Rank: 2 (model-labelled)
- Group: stores
- Found by: a tester (a model)
- Kind: crash
- Trigger: plain use
- Promise: The journal gives way before a job's write fails for room, and ranks do not see it in listings or link counts. A running job spans firewalled clusters, and grows and shrinks across them, with no restart or code change.
- Shows: the directory lists as empty, and `rmdir` gives `ENOTEMPTY`. The job fails with 1; without snapshots it succeeds
- Cause: crates/state/undo/src/places.rs `new` puts a store into each of the job's directories, and only listings hide it
- The tester's remedy: keep one store for each disk, as high as possible, and move it when the job removes or renames its directory
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a disk has one store, and only the program's directory must hold one. See [trusting directories](../trusting-directories.md)
