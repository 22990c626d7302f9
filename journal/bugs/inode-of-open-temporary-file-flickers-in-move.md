# A stat call that a move interrupts gives another device and inode number for a temporary file

- Status: fixed
- Test: `tests/bugs/migration/open-files/inode-of-open-temporary-file-flickers-in-move`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (a rank that has moved once calls `stat` or `fstat` on its scratch file just as it moves again)
- Promise: V13, F12
- Shows: `fstat` of one open file should always give the same numbers. Within a few moves one call gives another pair, such as 400000000000fe00:910022 for fe00:885479. Fortran and HDF5 know their open files by these, and `cp`, `rmtree` and SQLite take a change for a replaced file.
- Repeats: 3 of 3 runs, within 7 moves; the control (150 snapshots) 0 of 3. It also came up twice in 56 random moves of a mixed program
- The tester's cause: crates/library/interpose/src/identity.rs:32 repeats only the call itself if a move falls inside. `show` (:36) then makes a second call for the time of birth (crates/library/checkpoint/src/identity.rs:260). If that runs on the new node, the old rule looks dead and the raw number is shown (read).
- The tester's idea for a fix: put `show` inside `Translation::around`. `statx` (:98) and `readdir` (listing.rs, `apply`) have the same gap.
- Found by: the moves tester (a model)

As read: the time of birth was asked for after the numbers, and on the new node it is the copy's. A translation now ignores a time of birth if a move has come since it was taken, which covers `stat`, `statx` and listings alike. `readdir` also took its translation only after the C library had read a batch; it now checks that no move came between, and otherwise reads the first batch again or keeps the last batch's translation.
