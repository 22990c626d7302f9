# After a move a shared mapping is frozen, if its file's only name is now in another directory

- Status: open
- Test: `tests/bugs/images/a-shared-mapping-stops-showing-a-file-that-is-linked-into-another-directory`
- Rank: 3 (model-labelled)
- Group: backing
- Found by: a fixer (a model), as the limit of [a fix](a-shared-mapping-stops-showing-a-file-that-has-another-name.md)
- Promise: Read-only shared mappings go on showing their files.
- Shows: The mapping shows 1 after 2 was written, with status 0. It takes a closed descriptor, a hard link, the removal of the first name and a later write.
- Cause: Only root may follow `/proc/PID/map_files`, so nothing tells such a file from a deleted one. The agent searches only the directory of the old name, and only if that is the job's or temporary.
  Searching the whole disk at each snapshot, or refusing every replaced input that is mapped as shared, would cost ordinary jobs more. Neither was built.
