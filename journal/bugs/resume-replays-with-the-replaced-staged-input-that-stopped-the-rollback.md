# `resume` replays with the replaced staged input that had stopped the rollback

- Status: fixed
- Test: `tests/bugs/files/temporary/resume-replays-with-the-replaced-staged-input-that-stopped-the-rollback`
- Rank: 2 (model-labelled)
- Group: staged-resume
- Found by: a tester (a model)
- Promise: If something stops the rollback, `resume` names the cause and exits with 1 (the old manual's `recovery.md`).
- Shows: A rollback is refused, since a script has replaced a staged input that the job read after its snapshot. A plain `resume` on the first node then replays with the new file and gives 0, with no word of it.
- Cause: The resumed job does not meet the notes that `Journal::check_answers` found for the first; why was not traced. Until 3c001b71 the restore failed on the new file, which hid that.
- Repeats: 3 of 3 at 2a7cea20; the control is right. It is a regression of 3c001b71. If the rank first reads the file in the cloud, it was wrong before that too.
- Fix: [That change](replacing-a-finished-input-bars-its-reader-from-its-first-node.md) was undone. [The older form](resume-replays-with-a-replaced-staged-input-that-was-first-read-in-a-cloud.md) had the same cause, and is fixed.
