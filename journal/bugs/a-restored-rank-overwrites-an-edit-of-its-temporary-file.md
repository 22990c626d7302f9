# A restored rank overwrites an edit of its temporary file

- Status: open
- Test: `tests/bugs/moves/a-restored-rank-overwrites-an-edit-of-its-temporary-file`
- Kind: lost data, status 0
- Found by: a model, while it checked another fix
- Shows: a script appends to a rank's file in `/tmp` while the job is suspended. Resumed on the same node, the rank puts its image's version there, and the line is gone. By the code, a rollback to a snapshot that was taken on the first node does the same.
- An idea for a fix: before an image's file replaces one, compare that one's time of change with the rank's last write or stop, and set it aside or refuse if it is later.
