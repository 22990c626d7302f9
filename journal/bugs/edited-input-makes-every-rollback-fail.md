# Editing a namelist that a rank has left open makes the next loss of a node end the job

- Status: fixed
- Test: `tests/bugs/recovery/undo/edited-input-makes-every-rollback-fail`
- Rank: 1 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: R1, R13 (the old manual's `undo.md` names "an edited namelist" as a change that stays; it is not under "What stops a rollback")
- Shows: a Fortran program reads its namelist and leaves the unit open. The user edits the file with `sed -i` for the next run, and a node is lost. Expected: the job rolls back and ends as an undisturbed one, which never notices the edit. Got: three failed restarts, "it reads settings.nml, which is missing or different on the target", and status 1. The whole run is lost, while `status` showed a safe snapshot.
- Repeats: 3 of 3 runs; the control (no edit) is right in 3 of 3. A C program in a cloud fails too ("its open file ... has been renamed or replaced").
- The tester's cause: crates/state/mover/src/manifest.rs:218 and crates/library/checkpoint/src/descriptors/saved.rs:283 (read). A snapshot holds an open input only by its path, inode and hash, and nothing keeps that inode. Mapped files are put in the store for just this reason.
- The tester's idea for a fix: at the mark, link (or, if small, copy) each file that ranks have open for reading into the journal, and reopen that if the name has gone to another file. Removing or renaming a consumed input has the same effect, and home's copy stays exposed for up to an hour.
- Found by: the rollback tester (a model)

A snapshot knew an open input only by its name. Its image now holds each open input of up to 1 MiB, to 16 MiB a rank. That includes files that are open for writing but older than the rank, as Fortran's are. If a rollback finds the same file or an equal one under the name, it opens that. Otherwise the rank gets the old content in a file without a name, which is what it would have had.

A larger one has [a page of its own](a-removed-open-input-rules-out-a-rollback-with-no-word.md).
