# A replay follows a changed link that was first used in a cloud

- Status: fixed
- Test: `tests/bugs/files/temporary/a-replay-follows-a-changed-link-that-was-first-used-in-a-cloud`
- Rank: 1 (model-labelled)
- Group: staged-links
- Found by: a tester (a model), as an older form of [a regression](a-replay-follows-a-staged-link-that-a-script-has-pointed-elsewhere.md)
- Promise: Another process's change to a name that the job has looked at stops a rollback.
- Shows: After a snapshot a moved rank first reads through a staged link, a script runs `ln -sfn`, and the rank's node is lost. The replay reads the new target, and the job gives 0.
- Cause and fix: No link on a path's way was noted. [Now each is](a-moved-rank-goes-on-following-a-staged-link-to-its-old-target.md).
