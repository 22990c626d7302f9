# `resume` replays with a replaced staged input that was first read in a cloud

- Status: fixed
- Test: `tests/bugs/files/temporary/resume-replays-with-a-replaced-staged-input-that-was-first-read-in-a-cloud`
- Rank: 2 (model-labelled)
- Group: staged-resume
- Found by: a tester (a model), as an older form of [a regression](resume-replays-with-the-replaced-staged-input-that-stopped-the-rollback.md)
- Promise: If something stops the rollback, `resume` names the cause and exits with 1 (the old manual's `recovery.md`).
- Shows: A rollback is refused, since a script has replaced a staged input that the job first read after its snapshot. A plain `resume` on the first node then replays with the new file and gives 0.
- Cause: A kept job's store was deleted if it had no records, and a job that has only read has none. The notes by which `Journal::check_answers` had refused the rollback went with it. The image holds the file only as an offer, so the restore leaves the script's file in place.
- Fix: A store stays if it has notes too. Keeping every store would have left an empty one on each cloud node.
