# readdir overflows a small stack at a hidden name

- Status: fixed
- Test: `tests/bugs/files/served/readdir-overflows-a-small-stack-at-a-hidden-name`
- Rank: 3 (model-labelled)
- Kind: crash
- Takes: an unusual case: a thread with a stack of 32 KiB or less lists a directory that has a `.causeway-job-*`
- Promise: an unmodified program runs
- Shows: the rank dies of signal 11. 64 KiB is enough. Only the debug build was tried, and a release build may need less.
- Repeats: 3 of 3. The control passes.
- The tester's cause: `is_in_lasting_root` and `locate` keep several whole paths on the stack.
- The tester's idea for a fix: compare the directory's device and inode with the roots', which needs no path.
- Regression: yes, from 2ceeb929. e5adb7ec and 3256a696 pass.
- Found by: a review tester (a model)

## The fix

As the tester proposed, the directory is compared with the job's by device and inode. One path is on the stack. It costs a `stat` of each of the job's directories for a hidden name.
