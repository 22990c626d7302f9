# A detached resume after a lost resume takes the C library for a changed input

- Status: open
- Test: `tests/bugs/undo/a-detached-resume-after-a-lost-resume-takes-the-c-library-for-a-changed-input`
- Rank: 3 (model-labelled)
- Group: consoles-own-disk
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A kept job resumes on other nodes, or detached.
- Shows: `resume` of a job with a cloud rank is killed before its first new snapshot. `resume --detach` then exits with 1, since `libc.so.6` and other libraries have been "changed by another process", which they have not. A plain `resume` on the first host works. So does a job whose rank is at home, or one that had not been resumed
- Cause (a guess): a rollback's commit in crates/state/undo/src/journal/rolling_back.rs hands on answers about the console's own system files in a form that a console on another host holds against its own
- Repeats at 816ad26d: 3 of 3; control right 3 of 3
