# A system file that a cloud rank looked for while the console was at its descriptor limit stays missing for the whole job

- Status: fixed
- Test: `tests/bugs/files/served/system-file-stays-missing-after-the-descriptor-limit`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (the console touches its limit of open files for a moment)
- Promise: L7; the old manual's `paths.md` ("It finds what it would find at home, or the job fails with the path's name")
- Shows: a rank looks for /usr/bin/tar at the limit, closes its files, and looks again 10 s later. Expected: it is found, as in the control, or the job fails. Got: "Too many open files" still, so the program takes the command for absent, and the job exits with 0.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/state/files/src/home/outside.rs:204 turns the console's own `EMFILE` into `Sight::Error`, as if it were a fact about the path, and crates/state/files/src/remote/view/sights.rs:46 keeps answers about the system's directories for good (read).
- The tester's idea for a fix: fail the query for `EMFILE`, `ENFILE`, `ENOMEM` and `EIO`, so that nothing is kept. `compare` and `names` in the same file turn such errors into `ENOENT`.
- Found by: the guards tester (a model)

## The fix

The cause was as read. `EMFILE`, `ENFILE` and `ENOMEM` are no longer sent as facts about a path: if a rank waits for that path, the job fails with the cause. A node keeps no error but `ENOENT` and `EACCES`. `offer_code`, `compare` and `names` had the same mistake.
