# After a move a shared mapping is frozen, if its file's only name is now in another directory

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-shared-mapping-stops-showing-a-file-that-is-linked-into-another-directory`
- Rank: 3 (model-labelled)
- Group: backing
- Found by: a fixer (a model), as the limit of [a fix](a-shared-mapping-stops-showing-a-file-that-has-another-name.md)
- Promise: Read-only shared mappings go on showing their files.
- Shows: The mapping shows 1 after 2 was written, with status 0. It takes a closed descriptor, a hard link, the removal of the first name and a later write.
- Cause: Only root may follow `/proc/PID/map_files`, so nothing tells such a file from a deleted one. The agent searched only the directory of the old name.

## The fix

The rank searches all of the job's directories and the temporary ones that lie on the file's disk, beginning beside the old name. Under a name of the job's the mapping goes on showing its file, and a temporary name refuses
the copy. The agent's own search is gone.

A file with no name never gets one again, so each file is searched for once, and not at all if the rank has a descriptor of it, as Python keeps. A search ends after 2 s, [unless home knows that there is a name](a-shared-mapping-is-frozen-if-its-files-new-name-lies-behind-many-directories.md).

Refusing every replaced input that is mapped as shared would stop ordinary jobs' snapshots. Keeping a descriptor for each mapping would use up the program's. A name outside all those directories is not found.
