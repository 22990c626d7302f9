# A detached resume after a lost resume takes the C library for a changed input

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-detached-resume-after-a-lost-resume-takes-the-c-library-for-a-changed-input`
- Rank: 3 (model-labelled)
- Group: consoles-own-disk
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A kept job resumes on other nodes, or detached.
- Shows: `resume` of a job with a cloud rank is killed before its first new snapshot. `resume --detach` then exits with 1, since `libc.so.6` and other libraries have been "changed by another process", which they have not. A plain `resume` on the first host works. So does a job whose rank is at home, or one that had not been resumed
- Cause: The console notes what a cloud rank asks about the system's files. It marked such a note as one of its own host only if the file was on another disk than the journal. A lab's login host has both on one, as has a head node that exports the job's directory. The next console held those notes against its own copies, whose times of change differ
- Fix: A system's file on a local disk is always its host's, unless it lies in one of the job's directories
- A wrong guess: that a rollback's commit hands the answers on in a bad form. The lost `resume` matters only because a suspended job has no notes since its snapshot
- Repeats at 816ad26d: 3 of 3; control right 3 of 3
