# A replay silently misnumbers its output after the user archives old files

- Status: open
- Test: `tests/bugs/rollback/replay-silently-misnumbers-its-output-after-the-user-archives-old-files`
- Rank: 2 (model-labelled)
- Kind: wrong answer and lost data, status 0
- Takes: a model that numbers its output from a listing, a user who moves away (or compresses to another ending) all output from before the snapshot, and a lost node before the next snapshot by the clock; no warning or extra snapshot comes
- Promise: R1, R13. The Limits of docs/undo.md do not cover this
- Shows: days 3 to 5 are written as out/1 to out/3, and the next archiving replaces days 1 and 2. Undisturbed, the same archiving is harmless
- Repeats: 3 of 3; the control passes (1 of 1)
- The tester's cause: `listings.rs` (78f61c88) looks only for names that have come, and never for names that have gone (read, not proved)
- The tester's idea for a fix: a listed name that another process has taken away should at least bring a new snapshot and a warning, as an archived log does; stopping the rollback would cost ordinary days
- Regression: no: 3256a696 is wrong too (1 of 1)
- Found by: the clients tester (a model)

## Why it is open

No fix has been tried. Stopping the rollback for any listed name that has gone would end a Python job whenever a file leaves its directory. Demanding that the replay make the same names would fail one whose names hold a time or a pid.
`snapshot JOB` after the archiving closes the gap.
