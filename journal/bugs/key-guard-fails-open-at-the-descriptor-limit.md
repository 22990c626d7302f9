# A cloud rank uses up the console's descriptors, and can then change and read a private key

- Status: fixed
- Test: `tests/bugs/security/clouds/key-guard-fails-open-at-the-descriptor-limit`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile cloud rank, and a copy of a key in the job's directory)
- Promise: S9, L7; the old manual's `paths.md`, Keys ("cannot be read, changed or renamed")
- Shows: the rank opens files until that fails, and sets backup.key to mode 200. It closes them, lengthens the file, sets 600 again, and reads. Expected: each step is refused, as in the control. Got: it prints the authority's key, and the job exits with 0.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/state/files/src/home/keys.rs:26 says "no key" whenever it cannot read the file: first for want of a second descriptor, and then for the mode. `guard` (session/screen.rs:135) drops its own error too (read).
- The tester's idea for a fix: let `is_key` return the error, and fail the call on it. Search the first 64 KiB of a longer file as well.
- Found by: the guards tester (a model)

## The fix

The cause was as read. The search gives its error, and the call fails with it. Only a file that the user may not read counts as no key, since no node can read it either. [The decisions](../links-and-keys.md).
