# A cloud rank's unlink of a read-only file in an unserved directory fails, and the job exits with 0 and no word

- Status: fixed
- Test: `tests/bugs/security/users/removing-a-read-only-file-outside-fails-with-no-word`
- Rank: 2 (model-labelled)
- Kind: false success
- Takes: an unusual case (a user who is not root, or here root without its right to ignore modes; the file is read-only and its directory is writable)
- Promise: F15
- Shows: expected the file to go, as at home, or a failed job that names it. The file stays, nothing is said, and the status is 0.
- Repeats: 3 of 3 runs; the control (the file is writable, and the job fails by name) 0 of 3
- The tester's cause: crates/state/files/src/home/outside.rs:126 (read). Whether the change "would fail at home too" is judged by write access to the file itself. Removing and renaming need only its directory, and chmod and utimes only ownership.
- The tester's idea for a fix: send the kind of change with Query::Change, and test what that change needs.
- Found by: the files tester (a model)

## The fix

`Query::Change` says what kind of change it is. Home tests the directory for a name, the file for its content, and the file or its owner for attributes.
