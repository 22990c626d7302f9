# A cloud rank's `mkdir` fails though it has made the directory

- Status: fixed
- Test: `tests/bugs/files/served/a-cloud-ranks-mkdir-fails-though-it-has-made-the-directory`
- Rank: 2 (model-labelled)
- Group: single
- Found by: the outsider of `tests/files/model.rs`, on a crowded machine
- Shows: `ENOENT`, if another process renames or removes the new directory at once. `symlink` and `mknod` had it too
- Cause: home described the new file by its name, and gave that look's error for the call's
- Fix: the call succeeds, with the description of a file that nothing leads to
