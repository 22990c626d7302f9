# A directory that was removed before a barrier still has its name in a cloud, for 3 s

- Status: fixed
- Test: `tests/bugs/files/served/removed-directory-still-blocks-its-name-after-a-barrier`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a directory's name is reused for a file or a link)
- Promise: F1, F3
- Shows: expected creat, unlink and readlink to succeed. Got EISDIR for a free name, EISDIR for a plain file and EINVAL for a link.
- Repeats: 3 of 3 runs; the control (the cloud rank has not seen the directories) 0 of 3
- The tester's cause: crates/state/files/src/remote/entries.rs:101 (read). The kernel keeps a directory's entry for 3 s, whatever messages come, and fails these calls by its type without asking the mount, so the check in following.rs never runs.
- The tester's idea for a fix: a time to live of 0 for directories, answered from the mount's cache while that is current.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: The kernel keeps no directory's name, and home follows a directory by its identity. See [naming files by identity](../naming-files-by-identity.md).
- Cost: A path's directories cost one round trip after a message, all together, and each part of a path a trip through the mount.
- Other tests: The seeded model in `tests/files/model.rs` swaps and remakes directories.
