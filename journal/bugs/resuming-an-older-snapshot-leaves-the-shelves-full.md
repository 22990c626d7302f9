# `resume --snapshot` leaves the job's images on its nodes

- Status: fixed
- Test: `tests/bugs/recovery/kept/resuming-an-older-snapshot-leaves-the-shelves-full`
- Rank: 3 (model-labelled)
- Group: lineage
- Found by: a tester (a model)
- Promise: A shelved job's images stay on its nodes until they are gathered (the old manual's `recovery.md`).
- Shows: A shelved job is resumed from home's older copy, and succeeds. All its images stay on the shelves for 72 hours, where they may keep other jobs from getting snapshots. The script counted 52 files.
- Cause: Gathering clears the shelves only for the newest snapshot, since `resume` may yet refuse an older one. Nothing cleared them once it had not. Nor did anything clear what restarted agents shelve after a console has copied its job for registrars that lost it (read).
- Fix: Once the registrars have created the resumed job, `resume` clears the former one's shelves on the nodes that answer. Its directory then has all that it needs.
