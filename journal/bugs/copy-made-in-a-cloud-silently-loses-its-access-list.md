# `cp -p` in a cloud silently drops a file's access list, and opens the copy to a user who was shut out

- Status: fixed
- Test: `tests/bugs/security/users/copy-made-in-a-cloud-silently-loses-its-access-list`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (a file with an access list)
- Promise: V2, F15 (the old manual's `files.md`'s limits mention EOPNOTSUPP)
- Shows: expected the copy to have the list, as at home, or a failure. Got status 0, no word, and a copy with only its mode: `cp` takes EOPNOTSUPP to mean that there is no list.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/state/files/src/remote/filesystem.rs:47 does not ask for FUSE_POSIX_ACL (read), which is probably why the kernel refuses those attributes in a user namespace.
- The tester's idea for a fix: carry access lists through the mount, or name the file and fail the job when a rank asks for a list that home has.
- Found by: the known tester (a model)

## The fix

The keeper reads and sets access lists under another attribute's name, which the mount turns back. Their bytes are home's, so `getfacl` and `cp -p` work as there. See [calls that the kernel settles](../calls-the-kernel-settles.md).
