# A rank gets no snapshot and no move while another process has a record lock on its mapped input

- Status: fixed
- Test: `tests/bugs/migration/open-files/another-processs-record-lock-on-a-mapped-input-stops-snapshots`
- Rank: 3 (model-labelled)
- Group: `single`
- Found by: a tester (a model)
- Promise: A rank that maps an input, and holds no lock, can move and have snapshots.
- Shows: Both are refused for a lock that the rank "may hold". Before that check, both were done. The manual now names this limit.
- Cause: `/proc/locks` names no owner of an `OFDLCK`, and `check_mapped_locks` takes each for the rank's, even one that another process's `fdinfo` shows (read).
- Repeats: 3 of 3 at 47ae5043; the control is right.
- Fix: The library notes `F_OFD_SETLK` in `fcntl`, and only a process that has asked for such a lock is taken to hold one. Looking for the holder in `/proc` was weighed, and would miss other accounts' processes.
