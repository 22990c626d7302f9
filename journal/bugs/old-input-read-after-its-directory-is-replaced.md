# A cloud rank goes on reading the old input after its directory was replaced before a barrier

- Status: fixed
- Test: `tests/bugs/files/served/old-input-read-after-its-directory-is-replaced`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (an input that is opened every step; rank 0 renames input to last and next to input; barrier)
- Promise: F1
- Shows: expected version 2 from step 20 on. Got version 1 for several steps (up to 3 s), with status 0.
- Repeats: 3 of 3 runs; the control (the file itself is replaced) 0 of 3
- The tester's cause: crates/state/files/src/remote/standing.rs:53 and remote/lookup.rs:53 (read). A standing lease answers the lookup of the file's name with no call to home, so the check of its directory (following.rs) is skipped. Renaming a directory above the file clashes with no lease (home/session/caching.rs touches(), watchlist.rs before()), and the kernel keeps the directory's name for 3 s (remote/entries.rs:101).
- The tester's idea for a fix: make the rename of a directory recall the standing leases below it, or check the directories of the path after each message. This path is not cured by a fix to the ESTALE handling alone.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: The kernel keeps no directory's name, and home follows a directory by its identity. See [naming files by identity](../naming-files-by-identity.md). A lease still covers the file's own name, but each directory above it is checked after a message.
- Cost: An input in a subdirectory costs a round trip at its first open after a message, also under a lease.
- Other tests: The seeded model in `tests/files/model.rs` swaps and remakes directories.
