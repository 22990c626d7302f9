# A rank gets the user's replacement of a new file if many files go to copies

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rank-gets-the-users-replacement-of-a-new-file-if-many-go-to-copies`
- Rank: 2 (model-labelled)
- Found by: a fixer (a model)
- Promise: A snapshot holds the ranks' open inputs of up to 1 MiB, so you may replace a namelist (the old manual's `recovery.md`).
- Shows: a rank has a namelist open that was written after the rank began, and the user replaces it with `sed -i`. A rollback gives the names of 400 logs to copies. The restored rank reads the new namelist, with status 0 and no word.
- Cause: the restorer handed the list of copied files on in a field of 512 bytes, or [a star for more than about 70](a-rollback-that-copies-many-files-gives-a-rank-the-users-new-namelist.md). Under a star, a small file that is newer
  than the process is taken by its name, since [another rank may have been writing it](a-rollback-freezes-a-ranks-view-of-a-file-that-another-rank-writes.md).
- Fix: the restorer also hands on the address of a list of up to 64 KiB, which the library copies. The old field could not grow, since an older release's image reads it and the fields behind it.
- Left: the star remains for more than about 7,000 files, and for more than 70 in the image of an older release.
