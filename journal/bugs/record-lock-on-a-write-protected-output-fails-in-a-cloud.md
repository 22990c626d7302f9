# In a cloud, a record lock fails on a file that the rank has open for writing, if its mode is read-only

- Status: fixed
- Test: `tests/bugs/security/users/record-lock-on-a-write-protected-output-fails-in-a-cloud`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a user other than root; the rank made the file with mode 444, or protected it after opening it)
- Promise: F5, F15
- Shows: a rank makes `result` with mode 444, and writes it under `lockf`. Expected: the lock, as at home. Got: ENOLCK, an empty result, no word from `run`, and status 0. `flock`, writes and mappings work on the same file.
- Repeats: 3 of 3 runs; the control (the rank at home) is right in 3 of 3
- The tester's cause: crates/state/files/src/home/locks.rs:61 opens the file again for each owner of locks. That goes by the file's present mode, and not by the descriptor's rights (read).
- The tester's idea for a fix: where that open is refused, let the first owner lock through a duplicate of the handle's own descriptor, or lend the owner's bits for the open.
- Found by: the plain tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: Where home may not open the file again, the owner locks through the handle's own open file, and unlocks it when it goes. A second process that locks through that same descriptor fails the job with the file's name.
  Lending the mode for a moment was rejected: others would see it, and it needs the file's owner.
- Cost: None.
