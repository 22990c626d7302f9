# A suspended job can never be resumed once its allocation's shared `$TMPDIR` is removed

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-removed-tmpdir-makes-a-suspended-job-unresumable`
- Rank: 1 (model-labelled)
- Group: stores
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: A directory may be moved, and resumes on other nodes, under empty registrars, or detached, with the first run's options. `slurm.sbatch` suspends at `ALRM`, requeues and resumes, and outlives any node but the first.
- Shows: The job never used `$TMPDIR`. `resume` says that "the directory of its undo journal has gone". With that made again, it says "No such file or directory".
- Cause: A shared `$TMPDIR` is served unasked (console/src/scope.rs:37), and so gets a part of the journal. kept/resuming.rs:185-196 needs every part, though a suspended job has nothing to undo.
- The tester's remedy: Let a suspended job need no journal but its ticket. Put a served `$TMPDIR`'s files into the directory.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a suspended job needs only its first store. The files of a shared `$TMPDIR` are still not copied. See [trusting directories](../trusting-directories.md)
