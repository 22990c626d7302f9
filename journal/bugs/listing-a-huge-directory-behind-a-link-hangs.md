# A cloud rank hangs, with no word, when it lists a directory behind a link whose names pass 64 MiB

- Status: fixed
- Test: `tests/bugs/files/served/listing-a-huge-directory-behind-a-link-hangs`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (a data set of 272,000 names of 250 bytes, or a million of 70)
- Promise: The old manual's `paths.md` ("It finds what it would find at home, or the job fails with the path's name"); the old manual's `security.md`, Limits
- Shows: the job's `data` is the user's link to the directory. Expected: its names, as with 200,000 of them, or a failure that names it. Got: `readdir` has not returned after 70 s, and `run` says nothing.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/state/files/src/home/outside.rs:324 `names` puts all the names into one answer. The send at home/mod.rs:228 fails for its size, the mount connects again, and the session repeats the stored reply (read).
- The tester's idea for a fix: give such listings in pages, as `calls::list` does, and turn any reply that cannot be sent into an error for that call. `Query::List` carries all of the node's own names the other way.
- Found by: the guards tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: Such a listing comes in pages, from the function that lists served directories.
- Cost: A round trip for each 16,384 names.
