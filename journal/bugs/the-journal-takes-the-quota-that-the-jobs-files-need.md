# The journal takes the quota that the job's files need

- Status: fixed
- Test: `tests/bugs/recovery/undo/the-journal-takes-the-quota-that-the-jobs-files-need`
- Rank: 2 (model-labelled)
- Found by: a fixer (a model), from the manual's limits
- Promise: The job's writes come before its snapshots.
- Shows: under a quota of 32 MiB, a job removed its restart file of 20 MiB after a snapshot, and the next was cut short. Status 0, and no fault is needed.
- Cause: the journal keeps the old file, and gave way only by `statvfs`, which shows no user's or group's quota. The console's descriptors of changed files went by the same.
- Fix: `Room` also asks `quotactl_fd`, and all the journal's looks at a disk use that.
- Cost: five more calls for each look, which a writer makes once a second unless room is short. The console holds no descriptor for archived output if the free quota is under both 4 GiB and an eighth plus the file's size. Asking for 4 GiB alone took them from every user with a small quota.
- Left: NFS and Lustre need a call of their own, and so does Linux before 5.14. There the journal gives way only when one of its own records meets the quota. Only a user's hard limit on bytes was tried, on ext4.

A trial allocation of the reserve would show any quota. It was not built: while it lasts it takes the very room that another rank's write may need.
