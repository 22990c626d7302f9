# A replay follows a staged link that a script has pointed elsewhere

- Status: fixed
- Test: `tests/bugs/files/temporary/a-replay-follows-a-staged-link-that-a-script-has-pointed-elsewhere`
- Rank: 1 (model-labelled)
- Group: staged-links
- Found by: a tester (a model)
- Promise: Another process's change to a name that the job has looked at stops a rollback (the old manual's `moving.md`).
- Shows: A moved rank reads `$TMPDIR/forcing`, a symbolic link, after a snapshot. A script runs `ln -sfn`, and the rank's node is lost. The replay reads the new target, and the job gives 0. A link to a directory does the same.
- Cause: The keeper notes only the name to which a path resolves, and no link on the way (`Guard::name_of`, read). Until 3c001b71 the restore failed on the changed link, which stopped the job by chance.
- Repeats: 3 of 3 at 2a7cea20; the control is right. It is a regression of 3c001b71. If the rank first uses the link in the cloud, it was wrong before that too.
- Fix: [That change](replacing-a-finished-input-bars-its-reader-from-its-first-node.md) was undone.
