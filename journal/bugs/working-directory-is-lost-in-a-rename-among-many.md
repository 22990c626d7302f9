# A cloud rank's working directory counts as removed after a rename, once the job has used over 1,024 directories

- Status: fixed
- Test: `tests/bugs/files/served/working-directory-is-lost-in-a-rename-among-many`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (more than 1,024 directories in use, as with one for each rank or member, and another rank renames the working directory)
- Promise: F1; the old manual's `files.md` allows this only on NFS
- Shows: expected the rank to go on in the renamed directory. Making a file there fails with ENOENT.
- Repeats: 3 of 3 runs; the control (100 other directories) 0 of 3
- The tester's cause: crates/state/files/src/home/directories.rs:18 (read). Home holds only the 1,024 directories that were used last, for all nodes together. One that it has let go is not among the whereabouts, and remote/following.rs marks it is_gone.
- The tester's idea for a fix: keep a file handle (name_to_handle_at) or search the parent for the number, or hold each rank's working directory for good; else state the limit.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: A directory that home no longer holds open is searched for by its identity, from its old place outwards. Home holds up to 4,096. A file handle would need privilege to open.
- Cost: A search of the served directories, once for each such directory.
- Other tests: The script's 1,100 directories now fit among those held, so `a_directory_is_found_after_a_rename_whether_or_not_it_was_held` covers the search.
