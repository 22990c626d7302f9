# Replacing a finished input bars its reader from its first node

- Status: open
- Test: `tests/bugs/files/temporary/replacing-a-finished-input-bars-its-reader-from-its-first-node`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A job shrinks with no change to how it is used, and a staged input is free once the rank has closed it.
- Shows: A moved rank reads and closes a file in `$TMPDIR`, and a script then overwrites it. If the job may use no other node at home, `shrink` is refused, and the loss of the cloud's nodes stops and keeps the job.
- Cause: The rank's image still carries its old copy, and a restore fails if another process's file has the name.
- Repeats: 2 of 2 at 6177c290; the control is right.

## A fix that was undone

3c001b71 had a restore on the rank's first node leave the script's file in place. It did so only for an input with one name that the rank had taken from that directory, had neither open nor mapped, and that no rank had touched there.
Doing so on any node would show a rank a stranger's file, and doing so for an open input would let the rank [read on in the new file](a-rollback-reads-on-in-a-staged-input-that-was-replaced.md).

It cured this bug, and relied on the first node's notes of the rank's looks to stop a replay. A tester found two silent wrong answers, where the restore's failure had been the only guard:

- [A replay followed a link to its new target](a-replay-follows-a-staged-link-that-a-script-has-pointed-elsewhere.md), since no link on a path's way was noted.
- [A plain `resume` replayed with the new file](resume-replays-with-the-replaced-staged-input-that-stopped-the-rollback.md), after the rollback had been refused for it.

A refusal is better than those, so the fix was undone. So was its change to `a-scripts-change-in-a-hosts-temporary-directory-goes-unseen`, which again expects the refusal and must change with any fix.
The next attempt should make the notes stop a `resume` first, or leave the script's file in place only in a move, which replays nothing.
