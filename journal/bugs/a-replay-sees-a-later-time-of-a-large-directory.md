# A replay silently sees a later time of a large directory

- Status: open
- Test: `tests/bugs/recovery/undo/a-replay-sees-a-later-time-of-a-large-directory`
- Rank: 2 (model-labelled)
- Group: directory-times
- Found by: a fixer (a model), from a known limit
- Promise: A rollback takes back the job's changes to its files.
- Shows: After a snapshot a rank notes the time of a directory with 5,000 files, and adds one. The replay sees the later time, with status 0. With 50 files it is right.
- Cause: [The time goes back](rollback-leaves-directory-times-inode-numbers-and-link-owners.md) only if a listing proves that the names are as they were, and that listing ends at 4,096 entries.

## What was tried

The limit was taken out, and the script passed. In a directory of 100,000 names, a rank's first new file after each snapshot then took 103 to 122 ms, against 7 to 12 ms. That is three intervals each, for one rank on ext4's cache,
at a load of about 110. All ranks that write there at once would each make that listing, on a file server, and with no fault. A history directory has no bound, so the change was undone. A higher limit would only move the bug.

It would not have mended the other two cases. Linux lets only a directory's owner set its time to a given value. And after another process's change, the old time would hide the new names from caches.
Making the time an input would refuse the rollback of any job that calls `mkdir -p` on a directory that an archiver works in.

To list without a limit only after the job has asked for the directory's status would not help either. `mkdir -p` [asks that](a-replay-sees-a-directorys-new-time-too-soon.md), and so does every use of the name from a cloud.
