# A cloud rank can lengthen a key that was copied over a file that it has open, and then read it

- Status: fixed
- Test: `tests/bugs/security/clouds/key-copied-over-an-open-file-is-read`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile cloud rank that guesses the name, and a user who copies a key into the job's directory while it runs)
- Promise: S9; the old manual's `paths.md`, Keys ("cannot be read, changed or renamed")
- Shows: the rank makes operator.pem and keeps it open. The user runs `cp .../operator.pem .`. Expected: the rank can neither change nor read it; a plain read is indeed refused. Got: `ftruncate` to 70,000 bytes succeeds, and the rank then reads the key, with status 0.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/state/files/src/home/session/screen.rs:67 guards changes by path only. `Alter`, `Write` and `Allocate` through a handle are not checked, and a file over 64 KiB is no longer taken for a key (keys.rs:20) (read).
- The tester's idea for a fix: search the first 64 KiB whatever the size, and check changes through handles: overwriting the key's first bytes would do as well. The guard by path is also apart from the open that follows it, so a second node could rename a directory in between (read).
- Found by: the guards tester (a model)

## The fix

The cause was as read. A file's first 64 KiB are searched whatever its size, and also before a write over them or an `fallocate`. [The decisions](../links-and-keys.md).
