# After a directory is renamed and made anew, a cloud rank's write overwrites the file in the renamed one

- Status: fixed
- Test: `tests/bugs/files/served/write-goes-into-the-renamed-directory-and-destroys-its-file`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use (rank 0 renames RESTART to RESTART.1 and makes a new RESTART; barrier; every rank writes RESTART/part.N again, within 3 s of its last use)
- Promise: F1
- Shows: expected RESTART.N/part.1 to hold step N. Got: RESTART.1/part.1 holds step 2, so the saved checkpoint is destroyed, and RESTART.2/part.1 is missing. Status 0, no warning. The random tester also got opens, reads and an unlink in the wrong directory.
- Repeats: 3 of 3 runs; the control (4 s pass before the write) 0 of 3
- The tester's cause: crates/state/files/src/remote/following.rs:41 with remote/entries.rs:101 (read, and fits the trigger). The kernel trusts a directory's name for 3 s, and the mount counts on ESTALE to make it walk the path again. But if the kernel has an entry for the last name, that lookup is a revalidation: its error only drops the entry, and the kernel looks the name up afresh in the same, old directory. By then relocate() has given that inode its new path, so the second lookup passes the check. The same holds for any process that walks through the old name after another one caused the relocation.
- The tester's idea for a fix: do not let the kernel keep directory names across a message (time to live 0, answered from the mount's own cache), or invalidate the entry and keep failing with ESTALE until the kernel has looked the directory up again.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. Creates, removals and renames also went home by a path that nobody checked. That was checked against the code, and by the script, which is right with the fix.
- Fix: The kernel keeps no directory's name, and home follows a directory by its identity. See [naming files by identity](../naming-files-by-identity.md).
- Cost: A path's directories cost one round trip after a message, all together, and each part of a path a trip through the mount.
- Other tests: The seeded model in `tests/files/model.rs` swaps and remakes directories.
