# A resumed rank writes into another run's file that has got its output's name and inode number

- Status: fixed
- Test: `tests/bugs/recovery/kept/resume-writes-into-another-runs-output`
- Rank: 1 (model-labelled)
- Group: identity
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: A damaged directory, too few holders or a stopped rollback makes `resume` exit 1 with the cause and no file changed.
- Shows: Status 0, and `the result of another run` becomes `the reday 2`. With another inode number `resume` refuses. ext4 gives a freed number to the next file.
- The tester's cause: undo/src/open_files.rs:27 and mover/src/manifest.rs:77 compare inode numbers. While the job is kept, no descriptor keeps that number taken.
- The tester's remedy: One identity for files everywhere, with handle or time of birth, as undo/src/identity.rs has.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: an open file's birth is noted with the snapshot, and compared before a rollback. See [planned rollbacks](../planned-rollbacks.md).

Beside other tests the script once could not get the inode number again. Its job now has a disk of its own. Its checks are unchanged, and it is still wrong on 953f10fe.
