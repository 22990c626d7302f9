# A move freezes a cloud rank's shared mapping, if its file has been put into another directory

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-cloud-ranks-mapping-is-frozen-after-its-file-goes-to-another-directory`
- Rank: 3 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Promise: Read-only shared mappings go on showing their files.
- Shows: After `mv table tables` at home and a move, the mapping misses a write to the file, with status 0. With no move it shows the write.
- Cause: That of [a known bug](a-shared-mapping-stops-showing-a-file-that-is-linked-into-another-directory.md), but in a cloud it takes no hard link.
  The mount shows a file that home has renamed as deleted, and `find_beside` searches only the directory of its old name (read).
- Repeats: 2 of 2 at 816ad26d; the control is right. It shows at 953f10fe too.

## The fix

The rank [now searches all of the job's directories](a-shared-mapping-stops-showing-a-file-that-is-linked-into-another-directory.md) for the file's new name.
