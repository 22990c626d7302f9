# A Fortran rank that opens a linked input of someone else's in a cloud can never come home, by `shrink` or by a rollback

- Status: fixed
- Test: `tests/bugs/security/users/rank-that-opens-a-read-only-input-in-a-cloud-cannot-come-home`
- Rank: 1 (model-labelled)
- Kind: broken promise
- Takes: plain use (a user other than root; a plain Fortran `OPEN` of forcing behind a link, in a directory of inputs that the user may only read)
- Promise: B1, V9, F15, R1, R4; the old manual's `paths.md` ("Opening an input for writing, as Fortran does, is allowed until it writes")
- Shows: the rank opens the file in the cloud and keeps it open. Expected: `shrink` brings it home. Got: "refused: ... cannot open .../forcing on the target: permission denied", so the cloud cannot be released while the unit is open. With FAULT=1 the cloud's node is lost instead: the snapshot was called safe, but the job ends with "no snapshot is left to go back to", and status 1.
- Repeats: 3 of 3 runs, and 3 of 3 with FAULT=1; the control (the user may write to the file) is right in 3 of 3, and 1 of 1
- The tester's cause: Fortran tries O_RDWR and falls back to O_RDONLY, which is what it gets at home. In a cloud, crates/state/files/src/home/session/screen.rs:41 grants O_RDWR on a link's target without asking whether the user could have had it, and remote/view/filesystem.rs:152 does so for code and the node's own files. Home's restorer then asks for O_RDWR in earnest (checkpoint/src/descriptors/saved.rs:269). Read; the open also succeeded on the user's own file of mode 444, on /usr/share and on /etc.
- The tester's idea for a fix: answer an open for writing as home would, by `access(W_OK)` there, so that EACCES and EROFS come back. Inputs on a file system that is mounted read-only should fail in the same way for root (not tried).
- Found by: the plain tester (a model)

## The fix

The cause was as read. An open for writing outside the job's directories asks home for `access(W_OK)`: for a link's target in the `Open` itself, and for code and the node's own files by `Query::MayWrite`, which costs a round trip. Fortran then falls back to reading, as at home.
