# A file that was written before a barrier is not found in a cloud if its directory was removed and made anew

- Status: fixed
- Test: `tests/bugs/files/served/file-in-a-remade-directory-is-not-found`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (rank 0 does rm -r work, mkdir work and writes work/input; barrier; a cloud rank that read it in the last 3 s opens it)
- Promise: F1
- Shows: expected the new file. Got ENOENT in steps 2, 3 and 4. A program that takes that for "no restart file" starts cold.
- Repeats: 3 of 3 runs; the control (the directory is kept) 0 of 3
- The tester's cause: crates/state/files/src/remote/following.rs:33 and 41 (read). The one ESTALE is spent on the kernel's revalidation of the last name, which swallows it. The kernel then looks the name up again in the old directory, which is now marked is_gone, and that gives ENOENT, so the path is never walked again. It is the sibling of write-goes-into-the-renamed-directory-and-destroys-its-file.
- The tester's idea for a fix: as there. For a gone directory, keep answering ESTALE until the kernel has looked its name up again.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: The kernel keeps no directory's name, and home follows a directory by its identity. See [naming files by identity](../naming-files-by-identity.md). The tester's idea, to go on answering `ESTALE`, would still have depended on the kernel's one retry.
- Cost: A path's directories cost one round trip after a message, all together, and each part of a path a trip through the mount.
- Other tests: The seeded model in `tests/files/model.rs` swaps and remakes directories.
