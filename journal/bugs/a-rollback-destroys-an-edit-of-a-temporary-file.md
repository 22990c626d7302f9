# A rollback destroys an edit of a temporary file

- Status: fixed
- Test: `tests/bugs/files/temporary/a-rollback-destroys-an-edit-of-a-temporary-file`
- Kind: lost data, status 0
- Found by: a model, while it fixed [the same for a resumed job](a-restored-rank-overwrites-an-edit-of-its-temporary-file.md), whose page has the fix
- Shows: a script edits a rank's file in `/tmp`. A rollback, a move back or the delivery at the rank's end then replaces or removes that file, and the edit is gone.
