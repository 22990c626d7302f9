# On a network's disk, an outside writer on another client loses its later lines in a rollback

- Status: open
- Test: `tests/bugs/sites/nfs/an-outside-writer-on-another-client-loses-lines-in-a-rollback`
- Found by: a tester (a model), by reading
- Kind: wrong answer
- Shows: a script on another machine has a log open that the job appends to, and writes nothing between the snapshot and the rollback. What it writes later is not in the log, and the job gives 0. The script uses bindfs, and was not run on NFS.
- Cause: a rollback gives a changed file's name to a copy unless it knows that nobody reads the file. On a network's disk it sees only [its own host's writers](a-rollback-on-nfs-sends-the-scripts-later-lines-to-a-deleted-file.md), so the others keep the old file.

## Two attempts

A reader needs the copy and a writer needs the file, and the client has no call that says which of them another machine has. Both other answers to "cannot tell" were built in `may_be_read`, run once on bindfs, and taken out.

| For a file whose users are unknown | This script | A reader on another host | A job with no outsider |
|---|---|---|---|
| A copy, as today | Loses the line | Sees only what was written | Not run here; other scripts show it right |
| Refuse the rollback | Right: the job is kept | Not run | Stopped, with status 75. So is any job that writes on in an older file |
| Change it in place | Right | Silently gets the tail of a replayed line, which nobody wrote as a line | Not run |

The refusal ends a model's ordinary day on NFS or Lustre at each loss. Changing in place trades a rare writer's wrong answer for a common reader's.

Not built: NFS 4 grants a delegation only while no other client writes, but may withhold it for any reason, so a refusal proves nothing. Watching the old file would miss a line that comes after the job's end, as here.
A writer that has written since the snapshot is seen by its bytes, and refuses the rollback.
