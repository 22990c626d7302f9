# `mv FILE DIR` fails the job in a cloud if DIR is one of the job's directories, /tmp or $TMPDIR

- Status: fixed
- Test: `tests/bugs/files/served/mv-into-a-job-directory-or-tmp-fails-the-job-in-a-cloud`
- Rank: 1 (model-labelled)
- Kind: a false failure of the job
- Takes: plain use: any burst
- Promise: V1, F15
- Shows: a cloud rank runs `mv day1.nc /archive`, where /archive is named with `--files`. The file is moved, but the job ends with status 1: "a remote rank tried to write outside the job's directories; run with --files PARENT". So it does for `mv out/f $PWD/`, `mv f $TMPDIR` and `mv f /tmp/`, where the advice is `--files /`. `ln FILE DIR` fails outright, with EROFS, and fails the job too.
- Repeats: 3 of 3; the control (`mv day1.nc /archive/day1.nc`) is right.
- The tester's cause: (read) GNU mv first tries `renameat2(FILE, DIR, RENAME_NOREPLACE)` and expects EEXIST or EXDEV. DIR's parent is in the view, so `Mounts::rename` (crates/library/watch/src/mounted/names.rs:34, 1d128eff) takes it for a rename between two mounts, and `aim_at` sets an attribute on the view's directory. The view reports that as a write.
- The tester's idea for a fix: answer EEXIST when the target exists under RENAME_NOREPLACE, before aiming at it. `link` has the same shape.
- Regression: yes. The release is right.
- Found by: the clients tester (a model)

## The fix

The tester's cause was right. Between two mounts the keeper now makes the kernel's own checks first: a source that is absent gives `ENOENT`, and a target that exists and may not be replaced gives `EEXIST`.
Home still decides any race. The script covers `ln`, `/tmp` and an absent source too.
